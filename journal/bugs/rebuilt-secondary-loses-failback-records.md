# After a rebuild of the secondary site, the next failback omitted records

**Found by** a tester (a model). The failback copied only the last 500 of 1,500 acknowledged records.

**Cause.** MirrorMaker keeps its position in a site at the other site, by alias, so position 1,000 survived the rebuild. The page required a new alias only for the primary.

**Fix.** The page requires one for either site, and also after a restore, a recreated topic or a lossy election. `runflat mirror check` refuses the failback if the copy lacks the source's first record.

**Tests.** `SecondSiteIT.rebuildSecondary` and `MirrorCheckIT.comparesThePositionAndBothEnds`.

**Cost.** Consumers need the wider pattern, and groups can repeat records after a change of alias.
