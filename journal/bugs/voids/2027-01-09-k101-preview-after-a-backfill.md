# K101: after a backfill, a preview named other clicks than its voids

The independent checks of billing and of histories both found it in 0.4.0. After a backlog was sent again, `void --preview` gave 0 USD for a file with no times, which then credited 100 USD.
Where a backfill had brought older clicks of reused ids, it gave 700 USD, and the file credited nothing. With no time, `GET /v1/clicks` said that a billed click was never counted.

## Cause

With no time, `ClickLookup` and `Stories` each asked `IdIndex.find`, which knows nothing of the rules for backfills. Voids were corrected afterwards, and the readers were not.

Reading showed the same mistake twice more, with no backfill. A void chooses the nearest among the clicks of its advertiser that are within its reach. The preview chose the nearest of all, and then dropped it if it was another's or too old.

## Fix

Lookups, stories and explanations now ask `NamedClicks`. It uses a void's own searches and choice: `Lineage`, `NearClicks` and `Candidate`. A lookup takes the void's `advertiser_id`, so the command no longer filters.
A tie is `unread` in a lookup, a bad row in a preview, and 409 in a story, which names two of the times.

A void does not call `NamedClicks` itself. Its search runs in steps, and is then brought up to its entry on the loop. So the dispatch between the searches exists twice, and a test holds the two equal.
Until an upgrade is finished, the preview reads a row that has an advertiser through its story, and can still miss its click if another advertiser's is nearer.

## Test

`PreviewPropertyTest` previews each backfill and looks up each void of a seeded history on the rules' borders, and then sends it. It passed 200 seeds.
`PreviewsTest` does the same through the command on three nodes. Both finders' scripts pass, with and without `--control`.
An independent model agreed with 4,500 lookups of a draft.

`PreviewsTest` first demanded that the bill rise by a backfill's previewed cost, and failed. The preview prices the new clicks, and a void that waits may take one at once. It passes since it counts the void clicks too, and the manual now says so.
