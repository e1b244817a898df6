#!/usr/bin/env python3
"""Senders at several distances, each with the client's NodeWindow, before one node that reads every 10 ms and stores 400 requests a second."""
import collections, random


def run(round_trips, variant, room=40, request_ms=2.5, entry_requests=16):
    dice, events, inbox, queue, entry = random.Random(1), collections.defaultdict(list), [], [], []
    now = entry_ends = 0

    class Window:
        def __init__(self, round_trip):
            self.leg, self.limit, self.quickest, self.pause, self.paused = 1 + round_trip // 2, 200, 1e9, 20, False
            self.out = self.cuts = self.refused_at = self.taken = self.best = self.best_at = self.counted = 0

        def rate(self):
            return self.best * .5 ** ((now - self.best_at) / self.quickest / 8)

        def send(self):
            while not self.paused and self.out <= self.limit:
                self.out += 1
                events[now + self.leg].append(lambda request=(self, self.cuts, self.taken, now): inbox.append(request))

        def resume(self):
            self.paused = False
            self.send()

        def end(self, cuts, taken, sent, stored):
            self.out -= 1
            self.quickest = min(self.quickest, now - sent)
            if stored:
                self.taken, self.counted, self.pause = self.taken + 1, self.counted + (now >= 10_000), 20
                self.best, self.best_at = max((self.taken - taken) / (now - sent), self.rate()), now
                least = 1 / max(1, self.limit) if 'additive' in variant else 0
                self.limit += max(least, min(1, 1 / 12 + .4e-3 * (now - self.refused_at)))
            else:
                self.limit = max(min(self.limit, self.out) * (.8 if cuts == self.cuts else 1), self.rate() * self.quickest)
                self.cuts, self.refused_at = self.cuts + (cuts == self.cuts), now
                if not self.out:
                    events[now + dice.randint(self.pause // 2, self.pause)].append(self.resume)
                    self.paused, self.pause = True, min(1000, 2 * self.pause)
            self.send()

    def answer(request, stored):
        events[now + request[0].leg].append(lambda: request[0].end(*request[1:], stored))

    windows = [Window(ms) for ms in round_trips]
    for window in windows:
        window.send()
    for now in range(1, 30_000):
        for event in events.pop(now, []):
            event()
        if now >= entry_ends:
            for request in entry:
                answer(request, True)
            entry, queue = queue[:entry_requests], queue[entry_requests:]
            entry_ends = now + max(2, int(len(entry) * request_ms * dice.uniform(.6, 1.4)))
        if now % 10 == 0:
            dice.shuffle(inbox)
            for request in inbox:
                if len(queue) + len(entry) < room * (dice.uniform(.75, 1.5) if 'random' in variant else 1):
                    queue.append(request)
                else:
                    answer(request, False)
            inbox.clear()
    return [window.counted // 20 for window in windows]


for variant in 'as built', 'additive', 'random', 'random, additive':
    print(variant, run((0, 0, 10, 10, 64, 64), variant))
