#!/usr/bin/env python3
"""A click server that bills each click exactly once, across its own crashes and the cluster's outages.

Usage: click_server.py PORT SPOOL_FILE, with CLICKLEDGER_URL and CLICKLEDGER_TOKEN set.

GET /click?ad=4211&impression=ID writes the click to disk, and only then redirects. A thread sends what is on disk, and
deletes a click only once it is confirmed. A crash between the two sends it again, and its id makes that harmless.
A real server also signs its links, so that nobody can make up impressions.
"""
import http.client, http.server, itertools, json, os, random, re, sqlite3, sys, threading, time, urllib.error, urllib.parse, urllib.request

ADS = {"4211": {"advertiser_id": 17, "ad_id": 4211, "cost_micros": 250_000}}
LANDING_PAGES = {"4211": "https://example.com/"}
BATCH = 5000


def open_spool() -> sqlite3.Connection:
    spool = sqlite3.connect(sys.argv[2], timeout=60)
    spool.execute("PRAGMA synchronous = FULL")
    return spool


class Clicks(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(self.path).query))
        ad, impression = query.get("ad", ""), query.get("impression", "")
        if ad not in ADS or not re.fullmatch(r"[\w-]{1,64}", impression, re.ASCII):
            self.send_error(400, "give a known ad and an impression")
            return
        # The id comes from the link, so a browser that asks again after a crash makes no second click.
        click = {"click_id": f"{ad}-{impression}", "event_time": int(time.time() * 1000), **ADS[ad]}
        spool = open_spool()
        with spool:
            spool.execute("INSERT INTO waiting (click) VALUES (?)", (json.dumps(click),))
        spool.close()
        self.send_response(302)
        self.send_header("Location", LANDING_PAGES[ad])
        self.end_headers()


def rejections(url: str, clicks: list[str]) -> dict[int, str]:
    """Gives the reasons by place in the list. Raises unless a node has confirmed all other clicks."""
    request = urllib.request.Request(url + "/v1/clicks", "\n".join(clicks).encode(), {"Content-Type": "application/x-ndjson"})
    request.add_unredirected_header("Authorization", "Bearer " + os.environ["CLICKLEDGER_TOKEN"])
    try:
        response = urllib.request.urlopen(request, timeout=7)
    except urllib.error.HTTPError as refusal:
        response = refusal
    with response:
        text = response.read()
    answer = json.loads(text) if text.startswith(b"{") else {}
    if sum(answer.get(count, 0) for count in ("accepted", "duplicate", "rejected")) != len(clicks):
        raise OSError(f"HTTP {response.status}, {text[:200]!r}")
    return {item["index"]: item["code"] for item in answer["results"] if item["status"] == "rejected"}


def send_for_ever() -> None:
    spool, failures = open_spool(), 0
    for url in itertools.cycle(os.environ["CLICKLEDGER_URL"].split(",")):
        try:
            rows = spool.execute("SELECT number, click FROM waiting ORDER BY number LIMIT ?", (BATCH,)).fetchall()
            if rows:
                rejected = rejections(url, [click for _, click in rows])
                with spool:
                    # Kept for a person. After an outage of over a day they are too_old, and need a backfill.
                    spool.executemany("INSERT INTO rejected VALUES (?, ?)", [(rows[at][1], code) for at, code in rejected.items()])
                    spool.execute("DELETE FROM waiting WHERE number <= ?", (rows[-1][0],))
            failures = 0
            time.sleep(0 if len(rows) == BATCH else 0.1)
        except (OSError, ValueError, http.client.HTTPException, sqlite3.Error) as failure:
            print(f"clicks wait, since {url} has not confirmed them: {failure}", file=sys.stderr)
            failures = min(failures + 1, 7)
            time.sleep(random.uniform(0, 0.05 * 2**failures))


open_spool().executescript("""
    PRAGMA journal_mode = WAL;
    CREATE TABLE IF NOT EXISTS waiting (number INTEGER PRIMARY KEY AUTOINCREMENT, click TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS rejected (click TEXT NOT NULL, code TEXT NOT NULL);""")
threading.Thread(target=send_for_ever, daemon=True).start()
http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Clicks).serve_forever()
