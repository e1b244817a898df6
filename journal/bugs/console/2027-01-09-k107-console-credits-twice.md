# The console entered a credit twice (K107)

**Found by** the independent check of the console.

**How it showed.** A credit of 500.00 lost its answer. After a reload, a filter by its advertiser said "No credits or charges", so it was entered again. Both were sealed.
A retry with a changed amount was told to use a new `credit_id`, which the form doesn't have.

**Cause.** The id lived only as long as the page. And each entry left its id in the filter, which then hid all later entries.

**Fix.** The id goes into local storage before it is sent, by token name and advertiser, and stays until the user has seen the outcome. A repeat is called a repeat. A changed one is told what was stored.
An entry no longer puts its id into the filter. The confirmation names the advertiser's last entry of the same amount.

| option | why it lost |
|---|---|
| Derive the id from the content | A retyped reason differs, and a second, equal credit could not be entered. |
| Session storage | It ends with the tab. |
| One kept id for all advertisers | An entry for another advertiser would use it up. |

None of these was built.

**Limit.** Storage belongs to one browser and address. Elsewhere only the confirmation guards against a repeat. It reads all of the advertiser's entries.

**The other forms.** They needed no change. After a reload a void's click shows as void and offers no form, and a rule's terms are answered with the rule that exists.

**Tests.** `ConsoleMoneyTest`, in Chromium: a lost answer and a reload for a credit, a void and a rule; a try that arrives after its repeat; and a changed retry.
