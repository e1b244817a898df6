# The console showed false figures and states, or acted on another click (K67)

**Found by** the independent check of the console in Chromium, made by a model: twenty cases, none of which gave a wrong bill by itself. Cases 1 and 2 could lead
a person to change the wrong click's bill.

The tests are in `ConsoleTruthTest`, in Chromium against three nodes. Each was run against the console as it was before, and failed there.

| # | how it showed | cause | fix | test |
|---|---|---|---|---|
| 1 | Retract on one advertiser's click reinstated another's | A story has the verdicts of an id, and the page took them for the click's | `explain/story.js` tells them apart. The rest are listed without a button | `aClickOffersNoRetractionOfAnEarlierClicksVoid`, `eachOfTwoVoidClicksWithOneIdHasItsOwnVoids`, `aVoidThatWaitedIsRetractedFromTheClickThatItTook` |
| 2 | A dialog voided one click over the page of another | It hung on the body, and outlived its page | Every dialog ends with its page, and names its click or rule | `aDialogNamesItsClickAndClosesWithItsPage` |
| 3 | Selected text froze a page, some for good | The refresh was dropped, and counted as shown | It is held under a warning, and drawn when the selection ends | `selectedTextHoldsAPageOnlyUnderAWarning` |
| 4 | A paused node looked live for 31 s, and a void was busy for 65 s | Only a failure warned, and a write had no time limit | A warning after 4 s; writes end after 8 s. Slow dashboards ask for the status between refreshes | `aPageWarnsWithinFiveSecondsOfARequestThatGetsNoAnswer`, `aVoidThatGetsNoAnswerEndsAsUnknown` |
| 5 | 09:30 to 17:30 gave 09:00 to 18:00 | Every range was widened to whole steps | Only presets are. A cut step is marked | `aTypedRangeIsKeptToTheMinuteAtEveryStep` |
| 6 | "It voids 1 click", and none was | The node answers the same terms with the existing rule | The preview, and Apply, look for that rule first | `aRuleThatExistsIsNotOfferedAgain` |
| 7 | A void click was listed like a billed one | The raw list knows no verdicts | Voids are taken from the causes of the minute's revisions | `rawClicksAreMarkedIfTheyAreVoid` |
| 8 | An old conflict led to no click, or another | The link had no time | It gives a time that can name only that click | `aConflictLeadsToItsOwnClick` |
| 9 | Tokyo's 5 January was written as the 4th | `start` was in UTC | It has the billing zone's offset | `aDownloadWritesEachStartAsTheBillingZoneReadsIt` |
| 10 | A download had other totals than the page | It asked for the present | It asks for the range and watermark that are drawn, and compares its totals | `aDownloadHasTheFiguresThatAreShown` |
| 11 | A minute of an earlier view had the latest figures | The link dropped `as_of` | It keeps it | `aMinuteOpensAtTheWatermarkOfItsRow` |
| 12 | "Not counted" above an accepted attempt | Not found was taken for not counted | It says what was searched, and links the accepted attempt | `aWrongDateFindsNoClickAndLeadsToTheOneThatThereIs` |
| 13 | A rule's 15 against the preview's 5 | A rule counts every match | Both of its pages say so | `aRuleSaysThatItCountsClicksThatWereVoidAlready` |
| 14 | "No attempt has this id" at 65 days | One text for every 404 | The node's words | `aClickPastItsStoryIsSaidToBeInTheExport` |
| 15 | A void or retraction past 60 days seemed to work | The answer `pending` was not read | Neither is offered. A void's answer is read, and a retraction is `retract_if_found` | `whatIsTooOldToVoidOrRetractSaysSo` |
| 16 | The second 01:00 became the first | A reading has no offset | Such a time is shown with it, and its field asks which | `theHourThatComesTwiceIsToldApartAndKept` |
| 17 | "Invalid time value." | A year of five digits | The field is named. A skipped time is refused too | `aTimeThatCannotBeNamesItsField` |
| 18 | The list of rules never refreshed | Paged lists were read once | It reads its pages again. So do a click and the invoices | `theListOfRulesFollowsTheirStates` |
| 19 | "Billable" after a void's answer was lost | No answer was shown as a failure, on a page that never refreshed | Every write says that its outcome is unknown, and the page follows the click | `aVoidWhoseAnswerIsLostIsUnknownUntilThePageHasReadIt` |
| 20 | Changes that cancel had no line to explain | A line of all zeros is left out | The invoice lists its changes to earlier days | `changesThatCancelOnAnInvoiceLeadToTheirClicks` |

## Choices, and wrong guesses

- **Case 1.** Comparing advertisers is not enough: one advertiser can use an id twice, and a void needs neither advertiser nor time. The shard knows each void's click, but
  telling it would take a new format, which a cluster can't use until its upgrade is finished. So the page goes by stamps, and asks the node which click an inexact time names. Where it
  can't tell, it offers no button. One guess remains: a void of 0.2.0 ignored an inexact time, and the page does not. Retract is therefore offered only on a click that is void.
- **Case 8.** The conflict's `received_at` looked like the time to give. But a retry may be a day late, and the id's next click may then be nearer to that. The middle of the event times that the
  retry can have had is nearer to it than to any other click's attempt. The test has such a next click.
- **Case 10.** `as_of` alone is not exact while a click shard is away, since several publishes then share a watermark. Hence the comparison, which warns.
- **Case 20.** A credit and a late charge don't cancel wholly, since `voided` is then 1. A void and a reinstatement do.
- Old code warned of a silent node too, after 30 s, so a test that only waits for the warning passes there. The test reads the page from a timer in the browser, which keeps its
  order with the page's own timer under any load.

## Cost

An open click page makes three requests every 5 s, and a dashboard by hour or day one for the status every 2 s. Listing a minute's raw clicks first reads the causes of its voids.
In a zone other than UTC, `start` in `counts.csv` is the same instant with another offset, so a program that compares it as text must change.
