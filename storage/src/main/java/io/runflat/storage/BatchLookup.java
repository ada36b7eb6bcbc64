package io.runflat.storage;

/** The result of an asynchronous search for one batch. */
public sealed interface BatchLookup {
    record Found(byte[] batch) implements BatchLookup {}

    record NotFound() implements BatchLookup {}

    /** The data could not be read; the caller may retry. */
    record Failed() implements BatchLookup {}
}
