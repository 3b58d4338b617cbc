#!/usr/bin/env python3
"""How often would `worst_prefixes` still need its second round, if regions sent their likely winners' columns ahead?

A region sends each prefix that lost a ping, and its K busiest. A window needs the second round if some region that
left prefixes out didn't send a winner. With a perfect list of the K most popular prefixes, which all regions
know, it needs one only if a winner is not on the list. The data follows the checker's: Zipf's law, 0.3% loss, and three lossy prefixes.
"""
import numpy as np

REGIONS, WINDOWS = 5, 400
random = np.random.default_rng(1)
for rows, prefixes in (100_000, 50_000), (400_000, 120_000):
    mean = 1 / np.arange(1, prefixes + 1)
    mean *= rows / REGIONS / mean.sum()
    ties = random.permutation(prefixes)
    misses, sent = {k: 0 for k in (512, 2048, 4096, 8192)}, {}
    unlisted = dict(misses)
    for _ in range(WINDOWS):
        loss = np.full(prefixes, 0.003)
        loss[random.choice(300, 3)] = 0.2
        pings = random.poisson(mean, (REGIONS, prefixes))
        lost = random.binomial(pings, loss)
        winners = np.lexsort((ties, -lost.sum(0)))[:20]
        place = np.argsort(np.argsort(-(pings * prefixes + ties), axis=1), axis=1)
        for k in misses:
            ahead = (pings > 0) & ((place < k) | (lost > 0))
            left_some_out = ((pings > 0) & ~ahead).any(1)
            misses[k] += (~ahead[left_some_out][:, winners]).any()
            unlisted[k] += winners.max() >= k
            sent[k] = ahead.sum() / (pings > 0).sum()
    for k in misses:
        print(f"{rows} rows/s, K = {k}: {sent[k]:.0%} of one pass's rows, {misses[k] / WINDOWS:.1%} of windows miss;",
              f"with a list {(pings[:, :k] > 0).sum() / (pings > 0).sum():.0%} and {unlisted[k] / WINDOWS:.1%}")
