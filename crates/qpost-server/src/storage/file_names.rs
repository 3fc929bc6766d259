//! The files of a server. Its directory can have those of other programs too.

/// The argument of [`qpost_runtime::Disk::erase_temporary_files`].
pub const FILE_PATTERNS: &[&str] = &[
    "admission.txt",
    "base-snapshot.bin",
    "chain-keys/*",
    "chain/*",
    "consensus/*",
    "damaged/*",
    "delegation.bin",
    "dropbox-generation.bin",
    "dropbox/code-*",
    "dropbox/decoded/*",
    "dropbox/lanes-*",
    "epoch-keys/*",
    "fence.bin",
    "founder-keys/*",
    "genesis.bin",
    "identity.key",
    "link-keys/*",
    "parameter-order.bin",
    "partitions/*",
    "poll-endorsement",
    "results/*",
    "revocation-orders.bin",
    "row-writers.bin",
    "second-poll-endorsement",
    "served-round.bin",
    "server.toml",
    "signed-start.bin",
    "space-probe",
    "statements.bin",
    "submissions.redb",
    "traffic.json",
];

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use super::*;

    #[test]
    fn patterns_match_each_file_and_directory_that_the_source_names() {
        let (mut paths, mut name_count) = (vec![Path::new(env!("CARGO_MANIFEST_DIR")).join("src")], 0);
        while let Some(path) = paths.pop() {
            paths.extend(fs::read_dir(&path).into_iter().flatten().map(|entry| entry.unwrap().path()));
            let source = fs::read_to_string(&path).unwrap_or_default();
            for rest in ["_FILE", "_DIRECTORY"]
                .map(|kind| format!("{kind}: &str = \""))
                .iter()
                .flat_map(|start| source.split(start).skip(1))
            {
                let name = rest.split('"').next().unwrap();
                let is_match = |pattern: &&str| {
                    pattern.strip_suffix('*').map_or(*pattern == name, |prefix| name.starts_with(prefix))
                };
                assert!(FILE_PATTERNS.iter().any(is_match), "FILE_PATTERNS lacks {name}");
                name_count += 1;
            }
        }
        assert!(name_count > 15);
    }
}
