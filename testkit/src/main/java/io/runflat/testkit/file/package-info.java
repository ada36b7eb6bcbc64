/** A simulated disk behind the file system interface. */
@NullMarked
package io.runflat.testkit.file;

import org.jspecify.annotations.NullMarked;
