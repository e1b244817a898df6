#!/usr/bin/env python3
"""A credit that got no answer and is entered again must count once, whatever other tabs and entries came between. It needs chromedriver.

Two tabs each leave an entry unanswered, and then a third amount is. Whether the repeat takes the wrong id is chance, so up to
twelve advertisers are tried. With --control there is no third amount."""
import http.client
import json
import os
from typing import Any

from lib import CONTROL, PORT, ROOT, Cluster, main, need, say, spawn, until

OPTIONS = ["--headless=new", "--no-sandbox", "--disable-dev-shm-usage", "--window-size=1280,1400", "--no-proxy-server",
           "--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
HOLD_A_POST = """const real = fetch;
    window.held = null;
    window.fetch = (url, request) => {
        if (request.method !== 'POST') return real(url, request);
        window.fetch = real;
        return Promise.reject(window.held = request.body);
    }"""


def drive(path: str, body: object, method: str = "POST") -> Any:
    link = http.client.HTTPConnection("127.0.0.1", PORT + 30, timeout=90)
    link.request(method, "/session" + path, None if body is None else json.dumps(body))
    answer = link.getresponse()
    value = json.load(answer)["value"]
    need(answer.status == 200, value)
    return value


def check() -> str | None:
    spawn(["chromedriver", f"--port={PORT + 30}"], ROOT / "driver.log", dict(os.environ))
    cluster = Cluster(nodes=1).found()
    wanted = {"acceptInsecureCerts": True, "timeouts": {"implicit": 60_000}, "goog:chromeOptions": {"args": OPTIONS}}
    browser = "/" + drive("", {"capabilities": {"alwaysMatch": wanted}})["sessionId"]

    def find(xpath: str) -> str:
        (element,) = drive(browser + "/element", {"using": "xpath", "value": xpath}).values()
        return f"{browser}/element/{element}"

    def script(code: str) -> Any:
        return drive(browser + "/execute/sync", {"script": code, "args": []})

    def switch(tab: str) -> None:
        drive(browser + "/window", {"handle": tab})

    def ask(advertiser: int, amount: int) -> None:
        for name, text in {"advertiser": str(advertiser), "amount": str(amount), "reason": "why\ue007"}.items():
            field = find(f"//input[@name='{name}']")
            drive(field + "/clear", {})
            drive(field + "/value", {"text": text})
        find("//dialog")

    def confirm() -> None:
        drive(find("//dialog//button[.='Enter the credit']") + "/click", {})

    def confirm_and_hold() -> Any:
        script(HOLD_A_POST)
        confirm()
        return until(lambda: script("return JSON.parse(window.held)"), 60)

    try:
        tabs = [drive(browser + "/window", None, "GET"), drive(browser + "/window/new", {"type": "tab"})["handle"]]
        for tab in tabs:
            switch(tab)
            drive(browser + "/url", {"url": f"https://127.0.0.1:{PORT}/#/credits"})
            drive(find("//input[@name='token']") + "/value", {"text": cluster.token + "\ue007"})
        for advertiser in range(1, 13):
            switch(tabs[0])
            ask(advertiser, 5)
            switch(tabs[1])
            ask(advertiser, 7)
            held = [confirm_and_hold()]
            switch(tabs[0])
            held.append(confirm_and_hold())
            if not CONTROL:
                ask(advertiser, 9)
                held.append(confirm_and_hold())
            drive(browser + "/refresh", {})
            ask(advertiser, 5)
            confirm()
            find("//*[contains(@class, 'notice')][starts-with(., 'Entered:')]")
            for entry in held:
                need(cluster.call("/v1/credits", entry)[0] in (200, 422), "a held entry got no answer")
            stored = [entry["amount_micros"] for entry in cluster.ok(f"/v1/advertisers/{advertiser}/credits")["credits"]]
            say("advertiser", advertiser, "has", stored)
            if stored.count(5_000_000) > 1:
                return "the credit of 5 is stored twice"
    finally:
        drive(browser, None, "DELETE")
    return None


main(check)
