# A hand-written reader for plain JSON

`PlainJson.java` reads clicks eight bytes at a time, and gives the body to Jackson at the first escape, non-ASCII byte, nested
value or fault. `wiring.patch` put it in front of Jackson, with a differential fuzz test (200,000 damaged bodies, no difference).
It parsed about twice as fast. [gateway.md](../../decisions/gateway.md) has the figures, and why it is not in the product.
