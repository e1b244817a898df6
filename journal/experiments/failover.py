#!/usr/bin/env python3
"""Longest wait for a confirmation while node 2 of a local cluster is paused or killed.

usage: failover.py CLICKLEDGER DIR ROUNDS, after `CLICKLEDGER local up --dir DIR`
"""
import http.client, json, os, signal, subprocess, sys, threading, time, uuid

command, folder, rounds = sys.argv[1], sys.argv[2], int(sys.argv[3])
waits = []


def local(*words):
    return subprocess.run([command, "local", *words, "--dir", folder], capture_output=True, check=True).stdout


def send(url, token):
    connection = http.client.HTTPConnection(url.removeprefix("http://"))
    headers = {"Authorization": "Bearer " + token, "Content-Type": "application/json"}
    while True:
        start = time.time()
        click = {"advertiser_id": 1, "ad_id": 1, "event_time": int(start * 1000), "cost_micros": 1}
        body = json.dumps([{"click_id": str(uuid.uuid4()), **click} for _ in range(30)])
        answer = b""
        while answer.count(b'"accepted"') + answer.count(b'"duplicate"') < 30:
            connection.request("POST", "/v1/clicks", body, headers)
            answer = connection.getresponse().read()
        waits.append(time.time() - start)
        time.sleep(0.01)


status = json.loads(local("status", "--json"))
threading.Thread(target=send, args=(status["nodes"][0]["url"], status["token"]), daemon=True).start()
for fault in [signal.SIGSTOP] * rounds + [signal.SIGKILL] * rounds:
    time.sleep(9)  # until node 2 leads its shards again
    pid = json.loads(local("status", "--json"))["nodes"][1]["pid"]
    waits.clear()
    os.kill(pid, fault)
    time.sleep(2.5)
    print(fault.name, round(max(waits) * 1000), "ms", flush=True)
    os.kill(pid, signal.SIGCONT) if fault == signal.SIGSTOP else local("up")
