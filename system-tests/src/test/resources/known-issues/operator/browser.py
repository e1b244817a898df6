"""Headless Chromium, which can reach only loopback. It needs chromium and chromedriver."""
import http.client
import json
import time
from typing import Any

from lib import ROOT, need, spawn, until


class Browser:
    def __init__(self, port: int, origin: str) -> None:
        self.port, self.origin, self.session = port, origin, ""
        spawn(["chromedriver", f"--port={port}"], ROOT / "chromedriver.log", {"TMPDIR": str(ROOT)})
        time.sleep(2)
        flags = ["--headless=new", "--no-sandbox", "--disable-dev-shm-usage", "--window-size=1280,1400", "--no-proxy-server",
                 "--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
        self.session = "/" + self.ask("", {"capabilities": {"alwaysMatch": {"goog:chromeOptions": {"args": flags}}}})["sessionId"]

    def __enter__(self) -> "Browser":
        return self

    def __exit__(self, *_: object) -> None:
        self.ask("", method="DELETE")

    def ask(self, path: str, body: object = None, method: str = "POST") -> Any:
        link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=90)
        link.request(method, f"/session{self.session}{path}", json.dumps(body or {}) if method == "POST" else None)
        answer = link.getresponse()
        value = json.load(answer)["value"]
        need(answer.status == 200, f"{path}: {value}")
        return value

    def find(self, xpath: str) -> str:
        found = until(lambda: self.ask("/elements", {"using": "xpath", "value": xpath}), 30)
        need(found, f"no {xpath} in: {self.text('body')}")
        return "/element/" + next(iter(found[0].values()))

    def text(self, selector: str) -> str:
        script = "return [...document.querySelectorAll(arguments[0])].map(element => element.innerText).join(' | ')"
        return str(self.ask("/execute/sync", {"script": script, "args": [selector]}))

    def sign_in(self, page: str, token: str) -> None:
        self.ask("/url", {"url": f"{self.origin}/#{page}"})
        self.ask(self.find("//input") + "/value", {"text": token + "\ue007"})

    def fill(self, **values: str) -> None:
        for name, value in values.items():
            field = self.find(f'//input[@name="{name}"]')
            self.ask(field + "/clear")
            self.ask(field + "/value", {"text": value})

    def press(self, label: str) -> None:
        self.ask(self.find(f'//button[normalize-space()="{label}"]') + "/click")

    def await_notice(self, words: str) -> str:
        self.find(f'//*[contains(@class, "notice")][contains(., "{words}")]')
        return self.text(".notice")
