package io.runflat.coordinator;

/** The stored format of the entries with changes of type {@code C}. */
public interface EntryFormat<C> {
    byte[] encodeEntry(Entry<C> entry);

    /** @throws io.runflat.common.MalformedDataException if {@code value} is not one entry */
    Entry<C> decodeEntry(byte[] value);

    int computeSize(C change);
}
