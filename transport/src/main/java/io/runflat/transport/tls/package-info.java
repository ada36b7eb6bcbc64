/** TLS settings, key material and its reload. */
@NullMarked
package io.runflat.transport.tls;

import org.jspecify.annotations.NullMarked;
