#!/usr/bin/env python3
"""A key on a Brainpool curve, beside a usable one in `portal.keys`, keeps a node from starting. It should be logged and left out.

In the control the second key is on Ed448.
"""
import base64
import json

from lib import CONTROL, ROOT, Cluster, main, need, say, until


def text(content: bytes) -> str:
    return base64.urlsafe_b64encode(content).rstrip(b"=").decode()


# The curve's base point, from RFC 5639.
X = "8bd2aeb9cb7e57cb2c4b482ffc81b7afb9de27e1e3bd23c23a4453bd9ace3262"
Y = "547ef835c3dac4fd97f8461a14611dc9c27745132ded8e545c1d54c72f046997"
USABLE = {"kty": "RSA", "kid": "usable", "e": "AQAB", "n": text(b"\xc1" * 256)}
BRAINPOOL = {"kty": "EC", "kid": "other", "crv": "BP-256", "x": text(bytes.fromhex(X)), "y": text(bytes.fromhex(Y))}
EDWARDS = {"kty": "OKP", "kid": "other", "crv": "Ed448", "x": text(bytes(57))}


def check() -> str | None:
    keys = ROOT / "keys.json"
    keys.write_text(json.dumps({"keys": [USABLE, EDWARDS if CONTROL else BRAINPOOL]}))
    cluster = Cluster(nodes=1, ledger_shards=1)
    cluster.set(1, portal_keys=keys, portal_audience="billing")
    cluster.start()
    has_ended = lambda: cluster.running[1].poll() is not None
    need(until(lambda: has_ended() or cluster.call("/health/live")[0], 90), "the node neither started nor ended")
    say(cluster.log(1)[-400:])
    return "an unused key keeps the node from starting" if has_ended() else None


main(check)
