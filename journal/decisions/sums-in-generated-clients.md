# Sums in generated clients

**The problem (K159).** Sums have 128 bits, so `/openapi.json` gave them no `format`. openapi-generator 7.14.0 makes that `int32` in Go, which fails above $2,147.48.

| option | result |
|---|---|
| An honest format, such as `int128` | By the generator's rules an unknown format counts as none. Not run |
| `type: number` | Java gets `BigDecimal`, but Go gets a float and rounds in silence. Not run |
| Strings for everybody | Exact in every language, but it breaks every program that follows the manual |
| Strings for those who ask by `Accept` | Generated TypeScript clients send no such header, so their types would lie. Not run |
| **`int64`, as the named schema `Sum`** | Chosen |

A Go client was generated from a running node, and read three sums:

| description | 2.2 × 10^9 | 2^63 − 1 | 2^127 − 1 |
|---|---|---|---|
| 0.4.1 | error | error | error |
| Now | exact | exact | error |
| Now, with `Sum` mapped to `big.Int` | exact | exact | exact |

In Java the same mapping turns all 39 sums into `BigInteger`, and leaves single costs `Long`. `--type-mappings long=json.Number` gave Go code that doesn't compile.

**What is left.** No description makes a stock generator read a JSON number of over 64 bits exactly. 2^63 micros are 9.2 trillion units: out of reach in dollars, but about one day of a large network in dong.
Such a user gets an error in Go or Java, never a wrong figure, and needs the mapping. JavaScript rounds any JSON number above 2^53, whatever the description says.
