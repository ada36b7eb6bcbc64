package io.runflat.storage;

/** The result of an asynchronous search for one batch. */
public sealed interface BatchLookup {
    record Found(byte[] batch) implements BatchLookup {}

    record NotFound() implements BatchLookup {}

    /**
     * The data could not be read; the caller may retry.
     *
     * @param searchedOffset for a {@link TimestampQuery.AtLeast}, no batch that the query covers matches below it
     */
    record Failed(long searchedOffset) implements BatchLookup {
        public Failed() {
            this(0);
        }
    }
}
