package io.runflat.kafka.security;

import io.runflat.metadata.security.ScramCredential;
import io.runflat.metadata.security.ScramMechanism;
import java.security.MessageDigest;

/** RFC 4616. The password is checked against the user's SCRAM credential, so no password is stored. */
final class PlainExchange implements SaslExchange {
    @Override
    public SaslStep evaluateToken(String token, Credentials credentials) {
        String[] fields = token.split("\0", -1);
        if (fields.length != 3 || fields[2].isEmpty() || !(fields[0].isEmpty() || fields[0].equals(fields[1]))) {
            return SaslStep.Failure.MALFORMED;
        }
        String user = fields[1];
        ScramMechanism mechanism = credentials.findStoredMechanism(user).orElse(ScramMechanism.SHA_256);
        ScramCredential parameters = credentials.getParameters(user, mechanism);
        // An unknown user costs a derivation too.
        ScramCredential actual =
                ScramKeys.deriveCredential(mechanism, parameters.iterationCount(), parameters.salt(), fields[2]);
        ScramCredential expected = credentials.findCredential(user, mechanism);
        if (expected == null) {
            return SaslStep.Failure.UNKNOWN_USER;
        }
        return MessageDigest.isEqual(expected.storedKey(), actual.storedKey())
                ? credentials.createSuccess(new byte[0], user, mechanism)
                : SaslStep.Failure.createWrongPassword(user);
    }
}
