# The console showed other amounts than those that count, and misleading words

**Found by** the independent check of the console. `ConsoleMoneyTest` has a test of each row, in Chromium.

| how it showed | cause | fix |
|---|---|---|
| A rule was confirmed at 5.00, and voided 505.00 | The question reused the preview | It previews again, which costs a second search |
| A reason of one sentence pushed every amount out of view | Its column didn't wrap | It wraps |
| Typing the shown "as of" gave other figures | It was shown without milliseconds | They are shown |
| The links back from a revision gave the latest figures | They dropped the watermark and the range | Minutes and revisions hand the view on |
| A sealed day at an earlier watermark had no "After the seal" | That view didn't read which days are sealed | It does |
| That card and the Spend tile disagreed for 4 s | Each had its own timer | They are loaded and drawn together. A change between the two reads can still part them for one refresh |
| A dead node's own page called it "ready" | The last answer stayed | Out-of-date states are hidden, and the notice names the node |
| The second to retract a rule saw no refusal | The refresh removed the form, and its error with it | The refusal is shown outside the form |
| A credit of 0 was told to use a minus, and errors named the API's fields | The API's words were passed on | The form uses its labels |
| A mistyped year went unseen | The confirmation had no day | It has the day and the ad |
| An id or source with a trailing space found nothing | The space counts | A notice says so. It isn't trimmed, since it may be meant |
| A void took a reason of spaces | `required` accepts them | The field has a pattern |
| A malformed `from` was told "A range must end after it starts" | It was not parsed first | It is named |
