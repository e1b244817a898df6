"""Rules for the leap of the cluster time after a full stop, over seeded histories.   python3 clock_leap.py

A step is ten minutes. Five nodes stop together a few times, and any three to five come back, with right or wrong clocks.
One sender sends its backlog in order at 12 times the speed at which it came, and some of its clicks came 6 h late. No operator acts.
"""
import random
from collections import Counter

HOUR, NODES, SEEDS = 6, 5, 20_000
DAY, LIMIT, LATE, YEARS = 24 * HOUR, 12 * HOUR, 6 * HOUR, 3 * 365 * 24 * HOUR
RULES = ["no limit", "12 h a stop", "12 h a stop, and a longer one moves 12 h", "refills by 12 h a day", "a day of cluster time",
         "each node counts its own leaps", "any two nodes decide", "built"]


class Node:
    def __init__(self):
        self.total, self.leaps, self.bucket = 0, [], LIMIT  # a leap: [length, age]

    def learn(self, total, counts):
        if total > self.total and counts:
            self.leaps.append([total - self.total, 0])
            self.bucket -= total - self.total
        self.total = max(self.total, total)

    def age(self, steps):
        self.leaps = [[length, age + steps] for length, age in self.leaps if age + steps < DAY]
        self.bucket = min(LIMIT, self.bucket + steps / 2)

    def left(self, rule):
        return {"no limit": 2 * YEARS, "refills by 12 h a day": self.bucket}.get(
            rule, LIMIT if rule.startswith("12 h a stop") else LIMIT - sum(length for length, _ in self.leaps))


def run(rule, seed):
    dice, nodes, harms = random.Random(seed), [Node() for _ in range(NODES)], set()
    now = time = front = ran = 0
    leaps = []  # when, by the time that nodes have run; length
    for stop in range(dice.randint(1, 5)):
        length = dice.choice([0, 1, HOUR, 5 * HOUR, 8 * HOUR, LIMIT, 13 * HOUR, 3 * DAY])
        error = dice.choice([0, 0, 0, 7 * HOUR, LIMIT, YEARS])
        wrong = dice.choice([1, 2, NODES])
        up = dice.sample(nodes, dice.randint(3, NODES))
        now += length
        walls = sorted(now + error * (nodes.index(node) < wrong) for node in up)
        if rule == "any two nodes decide" and walls[-2] == walls[-1]:
            wall, agree = walls[-1], True
        else:
            wall = walls[(len(walls) - 1) // 2]
            agree = walls.count(wall) > NODES // 2
        total = max(node.total for node in up)
        for node in up:
            node.learn(total, rule != "each node counts its own leaps")
        behind, left = wall - time, max(node.left(rule) for node in up)
        leap = behind if 0 < behind <= left else LIMIT if behind > 0 and "longer" in rule else 0
        if agree and leap:
            time += leap
            leaps.append((ran, leap))
            for node in up:
                node.learn(total + leap, True)
                node.age(leap if rule == "a day of cluster time" else 0)
            if sum(each for at, each in leaps if ran - at < DAY) > LIMIT:
                harms.add("over 12 h in a day")
            if wall > now and wrong < NODES:
                harms.add("a minority's clock moves it")
            if error == YEARS and wall > now:
                harms.add("a leap of years moves it")
        if stop == 0 and not error and length <= LIMIT and time < now:
            harms.add("a first stop of up to 12 h needs an operator")
        for _ in range(dice.choice([0, 1, HOUR, LIMIT, 23 * HOUR, DAY])):
            now, time, ran = now + 1, time + 1, ran + 1
            for node in up:
                node.age(1)
            # It begins only after the first ten minutes.
            if front - LATE < time - DAY:
                harms.add("late clicks are too old" if time <= now else "late clicks are too old, after a false leap")
            front = min(now, time, front + 12)
    return harms


for rule in RULES:
    found = Counter(harm for seed in range(SEEDS) for harm in run(rule, seed))
    print(f"{rule}: {dict(sorted(found.items())) or 'nothing'}")
