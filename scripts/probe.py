"""usage: probe.py PORT DIR HOST...

A witness that shares nothing with Freshet. Run on every HOST, it sends a byte to each of them and back, sleeps, and syncs
a file in DIR, again and again. It prints a line whenever one of those is over 100 ms slower than it has ever been.
"""

import os
import socket
import socketserver
import sys
import threading
import time
from datetime import datetime, timezone

LATE_SECONDS = 0.1
PAUSE_SECONDS = 0.05


class Echo(socketserver.BaseRequestHandler):
    def handle(self):
        while byte := self.request.recv(1):
            self.request.sendall(byte)


class Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True


def time_for_ever(name, step, pause=PAUSE_SECONDS):
    least = float("inf")
    while True:
        began, started = datetime.now(timezone.utc), time.monotonic()
        step()
        took = time.monotonic() - started
        least = min(least, took)
        if took > least + LATE_SECONDS:
            print(f"{began.isoformat(timespec='milliseconds')} {name} took {took * 1000:.0f} ms", flush=True)
        time.sleep(pause)


def ping(host, port):
    while True:
        try:
            with socket.create_connection((host, port)) as link:
                link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                time_for_ever(f"a byte to {host} and back", lambda: (link.sendall(b"."), link.recv(1)))
        except OSError:
            time.sleep(1)


def sync(directory):
    file = os.open(os.path.join(directory, "probe"), os.O_CREAT | os.O_WRONLY)
    time_for_ever("a sync", lambda: (os.pwrite(file, b".", 0), os.fdatasync(file)))


port, directory, hosts = int(sys.argv[1]), sys.argv[2], set(sys.argv[3:])
server = Server(("", port), Echo)
for work, *arguments in [(server.serve_forever,), (sync, directory)] + [(ping, host, port) for host in hosts]:
    threading.Thread(target=work, args=arguments, daemon=True).start()
time_for_ever("a sleep", lambda: time.sleep(PAUSE_SECONDS), pause=0)
