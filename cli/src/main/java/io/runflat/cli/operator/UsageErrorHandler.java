package io.runflat.cli.operator;

import java.util.List;
import java.util.Map;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;

/** Adds the JSON error object of an operator command to the usage error that {@code delegate} prints. */
public record UsageErrorHandler(IParameterExceptionHandler delegate) implements IParameterExceptionHandler {
    @Override
    public int handleParseException(ParameterException exception, String[] arguments) throws Exception {
        if (exception.getCommandLine().getCommand() instanceof OperatorCommand command) {
            // Parsing may have ended before the option.
            command.isJson |= List.of(arguments).contains("--json");
            command.printResult(Map.of("error", String.valueOf(exception.getMessage())), _ -> {});
        }
        return delegate.handleParseException(exception, arguments);
    }
}
