package dev.braid.lab;

import dev.braid.platform.Tool;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "lab",
        description = "Runs real clusters under load and faults, and checks them from outside.",
        subcommands = {
            RunScenarioCommand.class,
            CostCommand.class,
            PlanCommand.class,
            ServeCommand.class,
            LoadCommand.class,
            WatchCommand.class,
            CheckCommand.class,
            EmulateCommand.class
        })
public final class LabCommand implements Tool {
    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() {
        throw new ParameterException(spec.commandLine(), "Name one of the lab's commands.");
    }

    /** The checkout or release that this program runs from. */
    public static Path home() {
        return Path.of(System.getProperty("braid.home", "."));
    }
}
