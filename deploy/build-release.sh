#!/usr/bin/env bash
# Builds qpost-VERSION-TARGET.tar.gz and its checksum file for this machine's platform, and prints the archive's path.
# Usage: deploy/build-release.sh [OUTPUT_DIRECTORY]   (default: target/dist)
set -euo pipefail
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
output_directory=$(realpath -m "${1:-$root/target/dist}")
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
cd "$root"

cargo install --locked --no-track --path crates/qpost --root "$staging_directory"
version=$("$staging_directory/bin/qpost" --version | cut -d ' ' -f 2)
name="qpost-$version-$(rustc --print host-tuple)"
mv "$staging_directory/bin" "$staging_directory/$name"
cp -R LICENSE README.md docs journal "$staging_directory/$name"
install -D -m 0644 deploy/qpost-server.service "$staging_directory/$name/deploy/qpost-server.service"

mkdir -p "$output_directory"
cd "$output_directory"
tar --sort=name --owner=0 --group=0 --numeric-owner -C "$staging_directory" -czf "$name.tar.gz" "$name"
sha256sum "$name.tar.gz" > "$name.tar.gz.sha256"
echo "$output_directory/$name.tar.gz"
