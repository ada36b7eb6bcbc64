/** The binary format of internal messages and metadata records. */
@NullMarked
package io.runflat.common.codec;

import org.jspecify.annotations.NullMarked;
