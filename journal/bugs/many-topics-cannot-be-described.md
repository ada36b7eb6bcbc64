# kafka-topics --describe always failed above about 8,700 topics

**Found by** a tester (a model), with 10,000 topics on idle brokers with a heap of 512 MiB. No retry could succeed.

**Cause.** DescribeConfigs built and charged 256 bytes for each of 30 settings of each topic, although nearly all are the same defaults.

**Fix.** The topics of a response share their inherited entries. A topic is charged for itself, its own settings and its references: about 500 bytes instead of 7,680.

**Test.** `DescribeConfigsMemoryTest`.

**Cost.** None. A response is still limited to 64 MiB, which by arithmetic is nearly 60,000 topics in one request.
