#!/usr/bin/env python3
"""Runs a local network with a released binary, and stores single directories of it. README.md describes the content."""

import argparse
import json
import os
import shutil
import tempfile
from pathlib import Path

from store_network import MAX_SERVERS, OMITTED_FILES, ROUND_SECONDS, TIMEOUT_SECONDS, Network, wait_until

WAIT_OPTIONS = f"--wait delivered --timeout {TIMEOUT_SECONDS}"


def copy_directory(source: Path, target: Path) -> None:
    shutil.copytree(source, target, ignore=shutil.ignore_patterns(*OMITTED_FILES, "requests.state", "*.lock", ".*"))


def wait_for_text(network: Network, client: int, text: str) -> None:
    """Waits for `text` without starting its timer."""
    wait_until(lambda: text in json.dumps(network.call_api(client, "GET", "inbox?peek=true")))


def store_server(network: Network, output: Path) -> None:
    command = "server status --dir servers/0 --json"
    wait_until(lambda: json.loads(network.run_qpost(command))["status"]["last_committed_round"] == 3)
    network.kill_servers([0])
    copy_directory(network.root / "servers/0", output / "server")


def store_client(network: Network, release: str, output: Path) -> None:
    network.send_text(0, 1, "read", f"Stored by release {release}: ✓")
    network.wait_for_inbox(1, 1)
    network.send_text(1, 0, "read", "reply", wait="read")
    network.stop_client(1)
    network.send_text(1, 0, "queued", "queued")
    os.environ["QPOST_PASSPHRASE"] = os.environ["QPOST_NEW_PASSPHRASE"] = "stored format test"
    network.run_qpost("client passphrase --dir clients/client1")
    del os.environ["QPOST_PASSPHRASE"], os.environ["QPOST_NEW_PASSPHRASE"]
    copy_directory(network.root / "clients/client1", output / "client")


def store_owner(network: Network, output: Path) -> None:
    network.run_qpost(f"group create --dir clients/client2 desk client0 --wait --timeout {TIMEOUT_SECONDS}")
    network.run_qpost("group accept --dir clients/client0 desk")
    network.run_qpost(f"send --dir clients/client0 --group desk {WAIT_OPTIONS}", "to the group")
    network.wait_for_inbox(2, 1)
    network.run_qpost("send --dir clients/client0 --file file.txt client2 caption")
    wait_for_text(network, 2, '"is_complete": true')
    network.run_qpost("disappear --dir clients/client2 client0 4w")
    network.stop_client(2)
    copy_directory(network.root / "clients/client2", output / "owner")


def store_timers(network: Network, output: Path) -> None:
    network.send_text(3, 0, "read", "hello", wait="delivered")
    network.run_qpost("disappear --dir clients/client0 client3 5200w")
    network.run_qpost("send --dir clients/client0 --file file.txt client3", "running at its recipient")
    wait_for_text(network, 3, '"is_complete": true')
    file_id = json.loads(network.run_qpost("inbox --dir clients/client3 --json"))[-1]["file"]["id"]
    network.run_qpost(f"file save --dir clients/client3 {file_id} -")
    network.send_text(3, 0, "read", "running at its sender", wait="delivered")
    network.run_qpost("disappear --dir clients/client0 client3 40s")
    network.send_text(0, 3, "read", "due")
    network.wait_for_inbox(3, 4)
    network.send_text(0, 3, "read", "unseen")
    wait_for_text(network, 3, "unseen")
    for message in network.call_api(3, "GET", "inbox?peek=true"):
        if message["timer"]["is_change"]:
            network.run_qpost(f"delete --dir clients/client3 --received {message['index']}")
    network.call_api(3, "PUT", "conversations/0/draft", {"text": "draft"})
    for route in ("inbox?peek=true", "outbox"):
        print(route, [message.get("timer") for message in network.call_api(3, "GET", route)])
    network.stop_client(3)
    network.run_qpost("client backup --dir clients/client3", str(output / "timers.backup"))
    copy_directory(network.root / "clients/client3", output / "timers")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("output", type=Path, help="a new directory with the name of the release")
    options = parser.parse_args()
    output = options.output.resolve()
    output.mkdir()
    with tempfile.TemporaryDirectory() as directory:
        network = Network(options.binary.resolve(), Path(directory))
        try:
            network.run_qpost(f"localnet up --dir . --clients 4 --round-seconds {ROUND_SECONDS}")
            (network.root / "file.txt").write_text("file content")
            store_server(network, output)
            copy_directory(network.root / "organizer", output / "organizer")
            store_client(network, output.name, output)
            store_owner(network, output)
            store_timers(network, output)
        finally:
            network.kill_servers(range(MAX_SERVERS))
            network.run_qpost("localnet down --dir .")


if __name__ == "__main__":
    main()
