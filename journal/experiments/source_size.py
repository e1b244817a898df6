#!/usr/bin/env python3
"""source_size.py COMMIT: the size of the product's Java against release 0.3.0, and the kinds of commits that made the difference.

The kinds are model-labelled, from the commits' subjects. A commit that isn't listed counts as a fix.
"""
import subprocess
import sys
from collections import Counter

BASE = 'b8b6c0a1'
PRODUCT = ['--', '*/src/main/*.java', ':!testkit']
KINDS = {
    'features': '''09650180 da42d61a 2aee8502 d67ca450 dca157eb 334e5c18 7a7a850c bc7295cb c5dfaa01 b86895ec ea004cd0 736212e4
        8bf5f869 f31aeb68 3afaf44a 94ee1a20 dffbf5d4 02bb73b2 640287d0 16dbeeca a30f16ec 95209c91 1633fb7b 8483fa2c d17635f0
        a2403d32 90a5c9e3 539214b8 5730c2d3 93af3131 33d93a54 5e4aa553 93537435 c7f11515 a379c4d5 af49c2fd 35c7c25c 05faaadd
        681fb2a6 795a79b6 3e1ed3b1 00bdf2a6 5a0d2b41 a589300d bf5674b6 4ffe85ff 90841030 9bb2085c 7568f6d3 40fba0d5 488c7f1d
        ec7a48cc 07114be0 992acc50 04de26c4 c266c514 ffb5abef 095c496c 275be0c8 d1ba0aec 1624460b e1ba2e8e 999d3a74 21c22e65
        9779faa1 ca822054 dc8e8edb 67e4d09a b440459c 1e669a93 be88a015 451d1488 39106ba8''',
    'redesign': '''f88c066b 067d5ecf 6a45195f 681d9c87 1e3483c3 203fb85a 0f12075a eb253514 5694abf4 7044d5b3 dbfc8f8f 1017ba77
        e9910dd8 497a86b7 99e640ab 48db3f16 4ec9c1bf bfdd751a 5ca8dda7''',
    'speed': '''b085c1bf 4c582a64 9bcd5662 20e839da ff7b9b4b 943d5b4b bba8034c 6b4e9585 a0f5ecf6 a70ddf3f 3747cebb e4725250
        9112da34 5f50c4b1 b5b91473 8964fd9e 6cf65dd6 9080b1ee 01e5c300 7a415eda 4ea2c1d7 4fde7d1b ec314c5f 2f3bed12 e5cc0711
        a45ab791 2c112752 418c47d1 82adff24 ba0681b0 9785458e 8e7a6337 854d9031 640e1573 37a706d3 966426fa 9d0fe6a3 4c6d318d
        86e5a9e6 8147a8fa 422ede16 74b52b82 fc0fa82e 3451152c c8bb3bcb 6474dd47''',
}


def git(*arguments):
    return subprocess.check_output(['git', *arguments], text=True).split('\n')[:-1]


end = sys.argv[1]
for commit in BASE, end:
    for name, paths in ('product', PRODUCT), ('cluster.host', ['--', 'cluster/src/main/*/host/*.java']):
        sizes = [int(line.rpartition(':')[2]) for line in git('grep', '-c', '', commit, *paths)]
        print(commit, name, len(sizes), 'files', sum(sizes), 'lines, longest', max(sizes), 'over 500:', sum(n > 500 for n in sizes))
commits, lines = Counter(), Counter()
for line in git('log', '--format=%H', '--numstat', f'{BASE}..{end}', *PRODUCT):
    if '\t' in line:
        added, deleted, _ = line.split('\t')
        lines[kind] += int(added) - int(deleted)
    elif line:
        kind = next((kind for kind, listed in KINDS.items() if line[:8] in listed), 'fixes')
        commits[kind] += 1
for kind in commits:
    print(f'{kind}: {commits[kind]} commits, {lines[kind]:+,} lines')
