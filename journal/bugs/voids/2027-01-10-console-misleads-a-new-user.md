# The console misled a new user in eleven places

Found by trying 0.4.1 in Chromium. No total was wrong, but the first two could make someone enter money twice, or not at all.

| symptom | cause | fix |
|---|---|---|
| "This entry is stored" stood under another, unsent entry | The notice outlived the fields that it pointed at | Every notice of the form names its amount and advertiser |
| A credit that never arrived was forgotten once another was entered | The next entry takes the unanswered id, and storing it deleted all that was known under that id. An edit or a refusal also wiped the reminders | Each amount is kept until its outcome is read. The confirmation says which entry is displaced |
| A long id pushed the amounts out of view | Ids in tables never wrapped | They wrap at 24 characters, in every table |
| No warning for a day ten years back, and no word of a missing role | | A warning from 90 days back. Credits, rules and clicks name the role |
| An advertiser read "no reason given" for a private reason | The API gives null for both | "Reason not shared" |
| A day as of before its seal showed today's changes | The API has them only as of now | The card points to the latest figures |
| An agency's picker said 23 above 17's invoice | The address was read only at sign-in | It is read at each change, and the picker only changes the address |
| An invoice had no subtotal for earlier days | | The printed copy's summary |
| "Show all" and "Show more" lost the place and the focus | One loaded the page anew, and the other removed the focused button | Lists grow in place, and the first new row gets the focus |
| A rule said 124 voided, and its preview 120 | A rule also counts clicks that were void already | Both show "Clicks matched" and their cost |
| API names, "URI malformed", "no leader in reach" | Errors were shown as they came | `ui/errors.js` words them for all pages. Only staff see the node's words for a 429 or 5xx |

**The rule's money.** A rule sums all matched clicks, and a preview only what the bills fall by. For one figure, either the rule logs which of its voids changed a click, or the shards
sum the cost of void clicks for a preview. The second changes only a message, so it was built. The control leader asks for it, since shards hear of an upgrade's end at different moments.

**Choices.** A displaced entry is told from a repeat by its amount alone. Comparing all fields would call a repeat with a retyped reason "not stored", and so ask for the money twice.
The price is that two entries of one amount for different ads pass for one, as before, if the first never arrives.

An [earlier fix](../console/2027-01-09-console-shows-other-amounts.md) had put today's "After the seal" on earlier watermarks, since a reader missed it there. The pointer serves both readers, and that fix's test is replaced.

**Wrong at first.** The reminder of a displaced entry was dropped when its repeat was confirmed. If that answer was lost too, the page said both "stored" and "enter it again". It now goes when the repeat is sent.
And handing the focus on only hid the jump of "Show more": the test found the page 342 pixels off. The page was laid out while its table was gone, when the focused button was removed. Every redraw now drops the focus first.

**Test.** `ConsoleClarityTest`. All its 23 cases failed on the old console.
