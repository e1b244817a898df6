# The web console

**Problem.** Three kinds of people need to read and explain figures without an engineer. Building must need no Node.js, a page
may load nothing from another host, amounts have 128 bits, and `source` and `reason` are written by strangers.

## How pages are made

| option | built | why, or why not |
|---|---|---|
| HTML rendered by the node | no | Every route would need a second, cookie-based way in, and with it a defence against forged requests. Live charts need script anyway. |
| A framework with a build step | no | Needs Node.js, or a committed bundle that nobody can review. |
| Preact and htm from webjars | no | Its diffing would have kept focus across refreshes for free, but `tsc` can't see into htm's templates. |
| **Plain modules over the public API** | yes | 38 modules and 5 style sheets, 129 KB, plus 140 KB of uPlot. All of it passes `tsc --strict`. The console can do nothing that the token can't. |

The price of no diffing: a refresh replaces elements, so `fill` has to put back focus and scrolling, and a click that falls exactly
on a refresh can be lost. Files are not cached or compressed, which costs about 45 requests at each reload.

## Exact numbers

`JSON.parse` turns the tests' 9,999,999,999,990,001 micros into …990,000, and only 10,001 clicks are needed to get there. Sending
money as strings would have changed the API for every client, and a JSON parser of our own is plumbing. The reviver's source text
gives the digits, and becomes a `bigint`. Floating point sets only the height of bars.

Rounding to cents in tables would make rows that don't add up to their total. All six digits at full size drown the cents. So the
micros are set small, and left blank when they are zero.

## Zero against unknown

The API leaves out minutes with no entry, so the page fills them in: zero before the watermark, nothing after it. Bars were chosen
over a line, which would slope down into the minute that is still being counted. Presets reach 10% past the present; otherwise the
watermark, a second behind the clock, would sit unseen on the chart's edge. The present is the cluster's time and not the browser's.
Top ads are read as of the watermark of the counts, so the two agree within one screen.

On a busy ad nearly every minute is revised (59 of 60 in `docs/console.png`), so the mark is a thin underline and not a symbol.

## What the screenshots and tests changed

- Wrong guess: tables that scroll sideways are enough on a phone. At 390 px they cut amounts off mid-digit, and hid whole columns
  with no sign that they were there. Rows now stack as labelled values.
- Opening one minute drew a single bar as wide as the page. The chart is now left out there.
- The click-id field pushed a 360 px page to 447 px. A test now measures seven pages at that width.
- Wrong guess: a rate rule voids the clicks beyond its limit. It voids the whole burst, and the first wording said otherwise.
- A preview can take seconds, and could arrive beside fields that had been edited meanwhile. It is now dropped.
- The printable invoice has an inline style, which a page opened from the console would be refused under the console's policy. It
  is downloaded, rather than the policy loosened.

## Not done

No test runs Firefox, Safari or a screen reader. The types in `lib/types.d.ts` are written by hand rather than made from
`/openapi.json`, so only the browser tests notice a renamed field.
