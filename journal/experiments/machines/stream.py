#!/usr/bin/env python3
"""stream.py OWN_HOST NEXT_HOST AT: in a ring, each machine sends the next four bare TCP streams for 10 s. Prints the MB/s that it received."""
import socket, sys, time
from concurrent.futures import ThreadPoolExecutor
import probes

PORT, STREAMS, SECONDS = 7499, 4, 10
own, following, at = sys.argv[1], sys.argv[2], int(sys.argv[3])


def send():
    with socket.create_connection((following, PORT), timeout=SECONDS) as stream:
        block = bytes(1 << 20)
        while time.time() < at + SECONDS:
            stream.sendall(block)


def receive():
    with listener.accept()[0] as stream:
        block = bytearray(1 << 20)
        return sum(iter(lambda: stream.recv_into(block), 0))


with socket.create_server((own, PORT)) as listener, ThreadPoolExecutor(2 * STREAMS) as pool:
    listener.settimeout(SECONDS)
    probes.sleep_until(at)
    sent, received = ([pool.submit(work) for _ in range(STREAMS)] for work in (send, receive))
    print(round(sum(each.result() for each in received) / (time.time() - at) / 1e6))
    for each in sent:
        each.result()
