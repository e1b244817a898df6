#!/usr/bin/env python3
"""A click whose cost is in the cluster's currency must be billed, also if it names the price of the product in another.

It is sent as a log shipper sends it. With --control the product's price is in USD. $RELEASE names another release's program."""
import os

from lib import CONTROL, PROGRAM, Cluster, main, say

CODE = "USD" if CONTROL else "EUR"
FIELDS: list[dict[str, object]] = [
    {"price": 19.99, "priceCurrency": CODE},
    {"amount": 80, "amount_currency": CODE},
    {"cost_currency": "USD", "price": 19.99, "priceCurrency": CODE},
]


def check() -> str | None:
    cluster = Cluster(nodes=1, program=os.environ.get("RELEASE", PROGRAM)).found()
    clicks = [{"click_id": f"shop-{number}", "advertiser_id": 17, "ad_id": 1, "event_time": cluster.now, "cost_micros": 250_000, **fields}
              for number, fields in enumerate(FIELDS)]
    say(cluster.ok("/v1/clicks?on_rejected=continue", clicks))
    unbilled = len(clicks) - cluster.counted()
    return f"{unbilled} of {len(clicks)} sound clicks are not billed, and the answer was 200" if unbilled else None


main(check)
