package io.shufflefair.spark;

import io.shufflefair.spark.Failure.Reason;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The tenants that a driver acts for: its own, and those whose tokens are in its directory. */
final class Tenants {
  /** A standing ticket lasts for 14 days, but only until its token expires or is revoked. */
  private static final long RENEW_MS = TimeUnit.MINUTES.toMillis(1);

  private static final long TICK_MS = 5_000;
  private static final String SUFFIX = ".token";
  private static final String NAME = "[A-Za-z0-9][A-Za-z0-9._-]*";

  private final Tenant own;
  private final Path directory;
  private final Clock clock;
  private final Map<String, Tenant> others = new ConcurrentHashMap<>();

  /** One tenant's way to the coordinators, and the ticket that parks its claims. */
  static final class Tenant {
    final Agent agent;
    volatile String standingTicket; // null until the agent has given one
    private String firstToken; // what its file held when it was made
    private volatile long renewAt = Long.MIN_VALUE;

    Tenant(Agent agent) {
      this.agent = agent;
    }

    void setStandingTicket(String ticket) {
      standingTicket = ticket;
      renewAt = Clock.ms() + RENEW_MS;
    }

    private void renewIfDue() {
      try {
        if (Clock.ms() >= renewAt) {
          setStandingTicket(agent.hello().path("standing_ticket").textValue());
        }
      } catch (Failure triedAgainSoon) {
        renewAt = Clock.ms() + TICK_MS;
      }
    }
  }

  /** The directory may be null. */
  Tenants(Tenant own, Path directory, Clock clock) {
    this.own = own;
    this.directory = directory;
    this.clock = clock;
    clock.every(TICK_MS, own::renewIfDue);
    clock.every(TICK_MS, () -> others.values().forEach(Tenant::renewIfDue));
    if (directory != null) {
      clock.execute(this::meetAll);
      clock.every(TICK_MS, this::meetAll);
    }
  }

  /** A tenant's first stage may come in an outage, when it is too late to get a quota. */
  private void meetAll() {
    meetAll(directory, "");
  }

  /** A team's token is in a directory that is named after its department. */
  private void meetAll(Path in, String department) {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(in)) {
      for (Path file : files) {
        String name = department + file.getFileName();
        try {
          if (name.endsWith(SUFFIX)) {
            named(name.substring(0, name.length() - SUFFIX.length()));
          } else if (department.isEmpty() && name.matches(NAME) && Files.isDirectory(file)) {
            meetAll(file, name + "/");
          }
        } catch (Failure toldToItsFirstStage) {
          // The other tenants are not affected.
        }
      }
    } catch (IOException | DirectoryIteratorException toldToTheFirstStage) {
      // The directory may be there at the next tick.
    }
  }

  /** Returns the driver's own tenant for an empty name. Its token is read anew for every call. */
  synchronized Tenant named(String name) throws Failure {
    if (name.isEmpty()) {
      return own;
    }
    if (directory == null || !name.matches(NAME + "(/" + NAME + ")?")) {
      throw unknown(name, "set " + Settings.TOKEN_DIR + " for the driver, and give a plain name");
    }
    Supplier<String> token;
    try {
      token = Settings.follow(directory.resolve(name + SUFFIX));
    } catch (IOException e) {
      throw unknown(name, "it cannot read " + e.getMessage());
    }
    Tenant tenant = others.get(name);
    // Another token may be another tenant's, so it does not inherit the standing ticket.
    String present = token.get();
    if (tenant == null || !present.equals(tenant.firstToken)) {
      tenant = new Tenant(own.agent.with(token));
      tenant.firstToken = present;
      others.put(name, tenant);
      clock.execute(tenant::renewIfDue);
    }
    return tenant;
  }

  private static Failure unknown(String name, String remedy) {
    return new Failure(
        Reason.BAD_TOKEN,
        Settings.TENANT + " is '" + name + "', and the driver has no token for it: " + remedy);
  }
}
