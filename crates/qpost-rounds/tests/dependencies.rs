//! The dependencies among the client's crates, which keep the mail out of the round loop.

use std::collections::BTreeSet;

use serde::Deserialize;

/// The crates that any other may import, also for its tests.
const COMMON_CRATES: [&str; 4] = ["field", "fixtures", "protocol", "simulation"];

#[derive(Deserialize)]
struct Lockfile {
    package: Vec<Package>,
}

#[derive(Deserialize)]
struct Package {
    name: String,
    #[serde(default)]
    dependencies: Vec<String>,
}

impl Lockfile {
    fn parse_file() -> Self {
        toml::from_str(include_str!("../../../Cargo.lock")).expect("Cargo.lock lists packages")
    }

    /// Returns the direct dependencies of any kind within the workspace. Names lack the prefix `qpost-`.
    fn list_imports(&self, name: &str) -> BTreeSet<&str> {
        let package = self.package.iter().find(|package| package.name == format!("qpost-{name}")).expect(name);
        let imports = package.dependencies.iter().filter_map(|dependency| dependency.strip_prefix("qpost-"));
        // A crate imports itself to enable a feature in its tests.
        imports.filter(|&import| import != name).collect()
    }

    fn list_transitive_imports(&self, name: &str) -> BTreeSet<&str> {
        let (mut imports, mut pending) = (BTreeSet::new(), self.list_imports(name));
        while let Some(import) = pending.pop_first() {
            if imports.insert(import) {
                pending.extend(self.list_imports(import));
            }
        }
        imports
    }
}

fn remove_common_crates(imports: BTreeSet<&str>) -> Vec<&str> {
    imports.into_iter().filter(|import| !COMMON_CRATES.contains(import)).collect()
}

#[test]
fn round_loop_cannot_import_the_mail() {
    let lockfile = Lockfile::parse_file();
    for name in ["rounds", "lab-rounds"] {
        assert_eq!(
            remove_common_crates(lockfile.list_transitive_imports(name)),
            ["environment", "keystore", "net", "runtime"],
            "{name}"
        );
    }
}

#[test]
fn crates_of_the_client_import_only_their_layers() {
    let lockfile = Lockfile::parse_file();
    for (name, expected) in [
        ("daemon", &["client", "photo", "runtime"][..]),
        ("photo", &[]),
        ("store", &["keystore", "runtime"]),
        ("keystore", &["runtime"]),
        ("messaging", &[]),
    ] {
        assert_eq!(remove_common_crates(lockfile.list_imports(name)), expected, "{name}");
    }
}

#[test]
fn shipped_crates_import_no_build_of_the_lab() {
    let lockfile = Lockfile::parse_file();
    for Package { name, dependencies } in
        lockfile.package.iter().filter(|package| !package.name.starts_with("qpost-lab"))
    {
        assert!(!dependencies.iter().any(|dependency| dependency.starts_with("qpost-lab")), "{name}");
    }
}
