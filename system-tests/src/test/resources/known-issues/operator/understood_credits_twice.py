"""The console says of an unanswered credit "Enter it again; it counts once". If its button Understood is pressed, it counts twice.

The console is behind haproxy, and the node that has the request is paused until the credit has been entered again. With
--control the button is not pressed. It needs haproxy, chromium and chromedriver.
"""
import signal
import time

from browser import Browser
from lib import CONTROL, PORT, ROOT, Cluster, main, say, spawn

BALANCER_PORT = PORT + 20


def start_balancer(cluster: Cluster) -> None:
    """It prefers node 1, so that the request is certain to be there."""
    servers = "".join(f"  server n{node} 127.0.0.1:{cluster.ports[node]} ssl ca-file {cluster.admin}/ca.pem check inter 1s\n" for node in cluster.ids)
    file = ROOT / "haproxy.cfg"
    file.write_text(f"""listen nodes
  bind 127.0.0.1:{BALANCER_PORT}
  mode http
  balance first
  timeout connect 5s
  timeout client 50s
  timeout server 50s
  option httpchk GET /health/ready
{servers}""")
    spawn(["haproxy", "-db", "-f", file], ROOT / "haproxy.log", {})


def ask_to_enter(browser: Browser) -> None:
    browser.fill(advertiser="17", amount="80", reason="cap missed")
    browser.press("Enter")
    browser.find("//dialog")
    say("asked:", browser.text("dialog p"))


def check() -> str | None:
    cluster = Cluster().found()
    start_balancer(cluster)
    with Browser(PORT + 21, f"http://127.0.0.1:{BALANCER_PORT}") as browser:
        browser.sign_in("/credits", cluster.token)
        ask_to_enter(browser)
        cluster.running[1].send_signal(signal.SIGSTOP)
        browser.press("Enter the credit")
        say("shown:", browser.await_notice("unknown"))
        browser.ask("/refresh")
        say("after a reload:", browser.await_notice("not stored so far"))
        if not CONTROL:
            browser.press("Understood")
        ask_to_enter(browser)
        browser.press("Enter the credit")
        say("shown:", browser.await_notice("Entered"))
    cluster.running[1].send_signal(signal.SIGCONT)
    cluster.await_ready()
    time.sleep(5)
    amounts = [entry["amount_micros"] for entry in cluster.ok("/v1/credits")["credits"]]
    say("stored:", amounts)
    return None if amounts == [80_000_000] else f"one credit of 80 was stored as {amounts}"


main(check)
