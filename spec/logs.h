/* Sets and logs as bit masks. */

#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) & BIT(index)) != 0)
#define CONTAINS(set, subset) (((set) & (subset)) == (subset))
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define LOWEST(set) ((set) & (~(set) + 1))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define FOR_EACH_BROKER(index) for (index : 0 .. BROKER_COUNT - 1)

/*
 * In a log, bit 2e is the marker of epoch e, and bit 2e + 1 is its record. Logs that share an entry share all earlier
 * ones, so a & b is their common prefix, and a < b compares their end positions.
 */
#ifdef NO_EPOCH_MARKER
#define MARKER(epoch) 0
#else
#define MARKER(epoch) BIT(2 * (epoch))
#endif
#define RECORD(epoch) BIT(2 * (epoch) + 1)
#define ALL_RECORDS 2730 /* The odd bits. */
