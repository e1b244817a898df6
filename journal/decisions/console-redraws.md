# A redraw keeps presses and the focus, and five smaller faults of the console

Using the console on the data of `demo --keep` lost one press in eight of "Retract this rule", and the keyboard's focus with it. Moving that
button out of the redrawn part cured that page alone. Every link in a live table had the same fault.

## Two causes

- A browser makes no click if the element under the press leaves the document before the release, even if it is put back.
- A page kept its forms across a redraw by moving them into the new content. That took their focus before `fill` looked for it. Where `fill` did
  see the focus, it gave it to the first element with the same words, which could be another void's "Retract".

## Options

| option | why, or why not |
|---|---|
| Keep each control outside the redrawn part | It can't work for the links in a table |
| Patch the old tree to match the new, as a virtual DOM does | Listeners are closures over a row. Without keys on every table, a patched button would act on another row, and a link could change its target during a press |
| Track `pointerdown` and `pointerup` | Menus and drags can swallow the release, and the page would then stand still |
| **Wait while the browser says that a control is `:active`** | Chosen. It keeps no state, and is in `loaded`, through which every live part goes. A press of over 4 s marks the figures as out of date |

`redraw` now notes the focus before the page renders. It gives it back to the same element, or else to the link with the same words and address, or
else to the one in the same place among those with the same words.

## The others

| fault | cause | now |
|---|---|---|
| Hot ads gave 3.8% for an ad with a tenth of the clicks | A shard names an ad only once it leads the sketch by 16 votes. At a low rate one shard of three did, and the others counted as zero | The mean of the shards that name it, since each is a random sample. Just at the threshold it is too high, as only the shards that saw more speak. An exact count would cost every click, and the sketch is in the checkpoint, which replicas compare |
| "As of" a time after a quiet stretch called finished minutes "still counting" | A watermark that moves alone takes no publish, so the answer had that of the last entry | The next publish's ranges begin where the watermark had got to, so nothing new is stored. `LedgerPropertyTest` asks again for watermarks that were shown |
| A revised minute marked none of its ads | Rankings keep no reasons | The page reads the minute's entries, again only when its figures change. A flag in the rankings would not survive their subtraction of one range from another |
| A download could be busy for ever | No limit, since an export may take minutes | 30 s without a byte |
| A failed download's error outlived the seal | The button was offered for an invoice that did not exist | It appears with the invoice |
| "No attempt or verdict has this click_id", for a wrong date | One message for both searches, which claimed more than either had looked at | Each says where it looked. A space may be part of an id, so the page points it out and doesn't trim it |
