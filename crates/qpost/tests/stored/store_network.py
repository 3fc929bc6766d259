#!/usr/bin/env python3
"""Runs a local network with a released binary, and stores it as an archive. README.md describes the content."""

import argparse
import json
import os
import random
import shutil
import signal
import string
import subprocess
import tarfile
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

ROUND_SECONDS = 3
MAX_SERVERS = 20
TIMEOUT_SECONDS = 120
OMITTED_FILES = {"api.json", "localnet.json", "log", "pid", "reserved-space", "status.json"}


def wait_until(predicate: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the predicate is false after {TIMEOUT_SECONDS} s")
        time.sleep(0.001)


class Network:
    def __init__(self, binary: Path, root: Path) -> None:
        self.binary = binary
        self.root = root
        self.messages: list[dict[str, str]] = []

    def run_qpost(self, command: str, *arguments: str) -> str:
        command_line = [str(self.binary), *command.split(), *arguments]
        variables = os.environ | {"QPOST_NO_PASSPHRASE": "1"}
        return subprocess.check_output(command_line, cwd=self.root, env=variables, stdin=subprocess.DEVNULL, text=True)

    def send_text(self, sender: int, recipient: int, state: str, text: str, wait: str | None = None) -> str:
        """Queues `text`, records the `state` that it has in the archive, and returns its outbox identifier."""
        self.messages.append({"from": f"client{sender}", "to": f"client{recipient}", "state": state, "text": text})
        options = f"--wait {wait} --timeout {TIMEOUT_SECONDS}" if wait else ""
        return self.run_qpost(f"send --dir clients/client{sender} {options} client{recipient}", text).strip()

    def wait_for_inbox(self, client: int, count: int) -> None:
        self.run_qpost(f"inbox --dir clients/client{client} --wait-count {count} --timeout {TIMEOUT_SECONDS}")

    def list_outbox_states(self, client: int) -> list[str]:
        return [message["state"] for message in json.loads(self.run_qpost(f"outbox --dir clients/client{client} --json"))]

    def call_api(self, client: int, method: str, route: str, body: object = None) -> Any:
        api = json.loads((self.root / f"clients/client{client}/api.json").read_text())
        headers = {"Authorization": f"Bearer {api['token']}", "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(urllib.request.Request(f"http://{api['address']}/v1/{route}", data, headers, method=method)) as response:
            return json.loads(response.read() or "null")

    def delete_conversation(self, client: int, peer: int) -> None:
        self.call_api(client, "DELETE", f"conversations/{peer}")

    def stop_client(self, client: int) -> None:
        self.run_qpost(f"localnet stop --dir . --client client{client}")

    def kill_servers(self, servers: Iterable[int]) -> None:
        for path in [self.root / f"servers/{server}/pid" for server in servers]:
            if path.exists():
                os.kill(int(path.read_text()), signal.SIGKILL)
                path.unlink()

    def destroy_servers(self, servers: range) -> None:
        self.kill_servers(servers)
        time.sleep(0.2)
        for server in servers:
            shutil.rmtree(self.root / f"servers/{server}")

    def add_server(self, server: int, port: int) -> None:
        invitation = self.run_qpost("network invite-server --dir organizer --operator joiner").strip()
        self.run_qpost(f"server init --dir servers/{server} --address 127.0.0.1:{port}", invitation)
        command_line = [str(self.binary), *f"server run --dir servers/{server} --listen 127.0.0.1:{port}".split()]
        process = subprocess.Popen(command_line, cwd=self.root, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        (self.root / f"servers/{server}/pid").write_text(str(process.pid))

    def restart_network(self) -> None:
        self.run_qpost("network restart request --dir organizer --output restart.request")
        self.run_qpost("network restart survey restart.request --output restart.survey")
        self.run_qpost("network restart sign --dir organizer restart.survey --min-threshold 1 --output restart.order")
        self.run_qpost("network submit restart.order")


def exchange_first_mail(network: Network) -> None:
    network.send_text(0, 1, "read", "read")
    network.send_text(3, 2, "read", "read before the backup")
    network.wait_for_inbox(1, 1)
    network.send_text(1, 0, "read", "reply")
    network.wait_for_inbox(2, 1)
    network.stop_client(2)
    network.run_qpost("client backup --dir clients/client2 client2.backup")
    shutil.rmtree(network.root / "clients/client2")
    network.wait_for_inbox(0, 1)
    network.stop_client(1)
    network.send_text(0, 1, "delivered", "delivered")
    network.send_text(3, 1, "delivered", "deleted after its delivery", wait="delivered")
    network.delete_conversation(3, 1)
    network.send_text(0, 2, "delivered", "delivered after the backup", wait="delivered")


def stop_with_mail_in_flight(network: Network, state: str, server_count: int, base_port: int) -> None:
    long_text = "".join(random.Random(0).choices(string.ascii_letters, k=40_000))
    network.send_text(0, 3, "queued", long_text)
    time.sleep(3 * ROUND_SECONDS)
    if state == "reencoding":
        network.add_server(server_count, base_port + server_count)
        wait_until(lambda: len(list(network.root.glob("servers/*/dropbox/*-2/segments*/*"))) >= 3)
        network.kill_servers(range(MAX_SERVERS))
        return
    network.kill_servers([5])
    time.sleep(ROUND_SECONDS)
    network.send_text(3, 1, "saved", "saved", wait="saved")
    if state == "stalled":
        network.destroy_servers(range(6, 10))
        time.sleep(2 * ROUND_SECONDS)
    network.kill_servers(range(MAX_SERVERS))


def queue_last_mail(network: Network) -> None:
    if "cancel" in network.run_qpost("--help"):
        network.run_qpost("cancel --dir clients/client0", network.send_text(0, 1, "erased", "cancelled"))
    network.send_text(0, 1, "queued", "queued")
    network.send_text(3, 0, "erased", "deleted while queued")
    network.delete_conversation(3, 0)
    network.send_text(3, 0, "queued", "queued after the deletion")
    network.stop_client(0)
    network.stop_client(3)
    states = [network.list_outbox_states(client) for client in (0, 3)]
    is_saved_expected = any(message["state"] == "saved" for message in network.messages)
    if not set(states[0][-2:]) <= {"queued", "resending"} or ("saved" in states[1]) != is_saved_expected:
        raise RuntimeError(f"the servers were killed too late: the outbox states are {states}")


def write_archive(root: Path, output: Path) -> None:
    with tarfile.open(output, "x:xz", format=tarfile.GNU_FORMAT, preset=9) as archive:
        for path in sorted(root.rglob("*")):
            # A name that starts with a dot is that of a temporary file, which the tests' memory disk cannot hold.
            if path.is_file() and path.name not in OMITTED_FILES and path.suffix != ".lock" and path.name[0] != ".":
                header = tarfile.TarInfo(str(path.relative_to(root)))
                header.size, header.mode = path.stat().st_size, 0o600
                with path.open("rb") as file:
                    archive.addfile(header, file)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("state", choices=["healthy", "stalled", "restarted", "reencoding"])
    parser.add_argument("output", type=Path)
    parser.add_argument("--servers", type=int, default=10, help="for `reencoding`, the most that use one lane")
    parser.add_argument("--base-port", type=int, default=7400)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        network = Network(options.binary.resolve(), Path(directory))
        sizes = f"--servers {options.servers} --clients 4"
        try:
            network.run_qpost(f"localnet up --dir . {sizes} --round-seconds {ROUND_SECONDS} --base-port {options.base_port}")
            exchange_first_mail(network)
            if options.state == "restarted":
                network.kill_servers(range(6, 10))
                network.destroy_servers(range(8, 10))
                network.restart_network()
                network.send_text(0, 1, "delivered", "delivered after the restart", wait="delivered")
            stop_with_mail_in_flight(network, options.state, options.servers, options.base_port)
            queue_last_mail(network)
        finally:
            network.kill_servers(range(MAX_SERVERS))
            network.run_qpost("localnet down --dir .")
        manifest = {"stop_unix_millis": time.time_ns() // 1_000_000, "messages": network.messages}
        (network.root / "manifest.json").write_text(json.dumps(manifest, indent=2))
        write_archive(network.root, options.output)


if __name__ == "__main__":
    main()
