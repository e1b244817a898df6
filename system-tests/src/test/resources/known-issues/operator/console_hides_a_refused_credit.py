#!/usr/bin/env python3
"""The console must not call a credit stored that was refused for an earlier one of the same amount. It needs chromedriver.

With --control the second credit's answer arrives."""
import http.client
import json
import os
from typing import Any

from lib import CONTROL, PORT, ROOT, Cluster, main, need, say, spawn, until

OPTIONS = ["--headless=new", "--no-sandbox", "--disable-dev-shm-usage", "--window-size=1280,1400", "--no-proxy-server",
           "--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
LOSE_POSTS = """const real = fetch, isSent = arguments[0];
    window.fetch = (url, request) => request.method !== 'POST' ? real(url, request)
        : isSent ? real(url, request).then(() => Promise.reject(0)) : Promise.reject(window.held = request.body)"""


def drive(path: str, body: object, method: str = "POST") -> Any:
    link = http.client.HTTPConnection("127.0.0.1", PORT + 30, timeout=90)
    link.request(method, "/session" + path, json.dumps(body))
    answer = link.getresponse()
    value = json.load(answer)["value"]
    need(answer.status == 200, value)
    return value


def check() -> str | None:
    spawn(["chromedriver", f"--port={PORT + 30}"], ROOT / "driver.log", dict(os.environ))
    cluster = Cluster(nodes=1).found()
    wanted = {"acceptInsecureCerts": True, "timeouts": {"implicit": 60_000}, "goog:chromeOptions": {"args": OPTIONS}}
    tab = "/" + drive("", {"capabilities": {"alwaysMatch": wanted}})["sessionId"]

    def find(xpath: str) -> str:
        (element,) = drive(tab + "/element", {"using": "xpath", "value": xpath}).values()
        return f"{tab}/element/{element}"

    def script(code: str, *args: object) -> Any:
        return drive(tab + "/execute/sync", {"script": code, "args": args})

    def notice() -> str:
        return until(lambda: script("return document.querySelector('main .notice')?.innerText"), 60)

    def enter(ad: int) -> None:
        for name, text in {"advertiser": "17", "amount": "80", "ad": str(ad), "reason": "why\ue007"}.items():
            drive(find(f"//input[@name='{name}']") + "/value", {"text": text})
        drive(find("//dialog//button[.='Enter the credit']") + "/click", {})
        notice()

    try:
        drive(tab + "/url", {"url": f"https://127.0.0.1:{PORT}/#/credits"})
        drive(find("//input[@name='token']") + "/value", {"text": cluster.token + "\ue007"})
        script(LOSE_POSTS, False)
        enter(1)
        held = script("return JSON.parse(window.held)")
        drive(tab + "/refresh", {})
        drive(find("//button[.='Understood']") + "/click", {})
        cluster.ok("/v1/credits", held)
        if not CONTROL:
            script(LOSE_POSTS, True)
        enter(2)
        if not CONTROL:
            drive(tab + "/refresh", {})
        told = notice()
    finally:
        drive(tab, {}, "DELETE")
    ads = [entry["ad_id"] for entry in cluster.ok("/v1/advertisers/17/credits")["credits"]]
    say("stored for ads", ads, "and the page says:", told)
    is_told = "not entered" in told
    return None if "2" in ads or is_told else "the credit for ad 2 is not stored, and the page doesn't say so"


main(check)
