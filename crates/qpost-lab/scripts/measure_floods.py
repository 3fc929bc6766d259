#!/usr/bin/env python3
"""Prints the rounds from `qpost send`, or from a recipient's return, until ordinary mail is read under floods.

Usage: measure_floods.py DIRECTORY ROUND_SECONDS BASE_PORT, with `qpost` in PATH. It runs 10 servers and 74 clients.
"""

import base64
import json
import os
import subprocess
import sys
import time

DIRECTORY, ROUND_SECONDS, BASE_PORT = sys.argv[1], int(sys.argv[2]), sys.argv[3]
SENDER, ONLINE_RECIPIENT = 0, 1
FLOODERS = range(6, 66)
MESSAGE_CELLS, RANDOM_BYTES_PER_CELL = 10, 3500


def run_qpost(*arguments):
    return subprocess.run(["qpost", *map(str, arguments)], check=True, capture_output=True, text=True).stdout


def run_client(client, *arguments):
    return run_qpost(*arguments, "--dir", f"{DIRECTORY}/clients/client{client}")


def get_status(client):
    return json.loads(run_client(client, "client", "status", "--json"))


def queue_cells(senders, recipient, cell_count):
    for remaining_count in range(cell_count, 0, -MESSAGE_CELLS):
        text = base64.b64encode(os.urandom(RANDOM_BYTES_PER_CELL * min(remaining_count, MESSAGE_CELLS))).decode()
        for sender in senders:
            run_client(sender, "send", f"client{recipient}", text)


def wait_until_delivered(senders):
    for sender in senders:
        while get_status(sender)["undelivered_message_count"] > 0:
            time.sleep(ROUND_SECONDS)


def count_messages(recipient):
    return len(json.loads(run_client(recipient, "inbox", "--json", "--from", f"client{SENDER}")))


def measure_rounds(recipient, expected_count, start_time):
    while count_messages(recipient) < expected_count:
        assert time.time() - start_time < 200 * ROUND_SECONDS, f"client{recipient} lacks mail after 200 rounds"
        time.sleep(ROUND_SECONDS / 10)
    return round((time.time() - start_time) / ROUND_SECONDS, 1)


def print_result(recipient, **fields):
    status = get_status(recipient)
    fields.update(named_flooder_count=len(status["flooders"]), pending_poll_count=status["pending_poll_count"])
    print(json.dumps(fields), flush=True)


def measure_online_flood(flooders):
    round_counts = []
    for _ in range(6):
        expected_count, start_time = count_messages(ONLINE_RECIPIENT) + 1, time.time()
        queue_cells([SENDER], ONLINE_RECIPIENT, 1)
        round_counts.append(measure_rounds(ONLINE_RECIPIENT, expected_count, start_time))
    active_count = sum(get_status(flooder)["queued_cell_count"] > 0 for flooder in flooders)
    print_result(ONLINE_RECIPIENT, case="online", flooder_count=active_count, rounds=round_counts)


def start_absence(recipient, flooders, flood_cell_count, is_blocked):
    """Stops `recipient`, and queues an overflow and an ordinary message of two cells, or of one unless `is_blocked`."""
    for flooder in flooders if is_blocked else []:
        run_client(recipient, "contacts", f"client{flooder}", "--block")
    run_qpost("localnet", "stop", "--dir", DIRECTORY, "--client", f"client{recipient}")
    queue_cells([SENDER], recipient, 2 if is_blocked else 1)
    queue_cells(flooders, recipient, flood_cell_count)


def measure_return(recipient, flooders, is_blocked):
    wait_until_delivered([SENDER, *flooders])
    start_time = time.time()
    run_qpost("localnet", "restart", "--dir", DIRECTORY, "--client", f"client{recipient}")
    round_count = measure_rounds(recipient, 1, start_time)
    print_result(recipient, case="return", flooder_count=len(flooders), is_blocked=is_blocked, rounds=round_count)
    if is_blocked:
        time.sleep(5 * ROUND_SECONDS)
        run_qpost("localnet", "stop", "--dir", DIRECTORY, "--client", f"client{recipient}")
        for flooder in flooders:
            run_client(recipient, "contacts", f"client{flooder}", "--unblock")
        # `pending_poll_count` includes every flooder, or all of its cells, since none has been polled.
        print_result(recipient, case="unblocked", flooder_count=len(flooders))


def measure_floods():
    long_absences = [(2, range(66, 70), False), (3, range(70, 74), True)]
    for recipient, flooders, is_blocked in long_absences:
        start_absence(recipient, flooders, 130, is_blocked)
    for recipient, is_blocked in [(4, False), (5, True)]:
        start_absence(recipient, FLOODERS, 10, is_blocked)
        measure_return(recipient, FLOODERS, is_blocked)
    queue_cells(FLOODERS[:4], ONLINE_RECIPIENT, 150)
    time.sleep(25 * ROUND_SECONDS)
    measure_online_flood(FLOODERS[:4])
    queue_cells(FLOODERS[4:], ONLINE_RECIPIENT, 90)
    time.sleep(10 * ROUND_SECONDS)
    measure_online_flood(FLOODERS)
    for absence in long_absences:
        measure_return(*absence)


try:
    options = ["--clients", 74, "--round-seconds", ROUND_SECONDS, "--base-port", BASE_PORT]
    run_qpost("localnet", "up", "--dir", DIRECTORY, *options)
    measure_floods()
finally:
    run_qpost("localnet", "down", "--dir", DIRECTORY)
