#!/usr/bin/env python3
"""Prints a workload in which 15 of 2,000 clients each get one cell from 100 senders in one round.

Usage: write_burst_workload.py SERVER_COUNT
"""

import json
import sys

print(json.dumps({"type": "header", "name": "bursts", "servers": int(sys.argv[1]), "clients": 2000, "rounds": 4}))
for sender in range(500, 2000):
    print(json.dumps({"type": "send", "round": 2, "from": sender, "to": sender % 15, "bytes": 100}))
