package io.shufflefair.flink;

import java.net.InetSocketAddress;
import java.util.List;
import org.apache.flink.shaded.netty4.io.netty.resolver.AbstractAddressResolver;
import org.apache.flink.shaded.netty4.io.netty.resolver.AddressResolver;
import org.apache.flink.shaded.netty4.io.netty.resolver.AddressResolverGroup;
import org.apache.flink.shaded.netty4.io.netty.util.concurrent.EventExecutor;
import org.apache.flink.shaded.netty4.io.netty.util.concurrent.Promise;

/** A producer's address that Netty resolves to a tunnel's entrance. So TLS still checks the producer's own name. */
final class Tunnelled extends InetSocketAddress {
  private static final long serialVersionUID = 1;

  static final AddressResolverGroup<InetSocketAddress> RESOLVERS =
      new AddressResolverGroup<>() {
        @Override
        protected AddressResolver<InetSocketAddress> newResolver(EventExecutor executor) {
          return new Resolver(executor);
        }
      };

  private final InetSocketAddress entrance;

  Tunnelled(InetSocketAddress producer, InetSocketAddress entrance) {
    super(producer.getAddress(), producer.getPort());
    this.entrance = entrance;
  }

  private static final class Resolver extends AbstractAddressResolver<InetSocketAddress> {
    Resolver(EventExecutor executor) {
      super(executor, InetSocketAddress.class);
    }

    @Override
    protected boolean doIsResolved(InetSocketAddress address) {
      return !(address instanceof Tunnelled);
    }

    @Override
    protected void doResolve(InetSocketAddress address, Promise<InetSocketAddress> answer) {
      answer.setSuccess(((Tunnelled) address).entrance);
    }

    @Override
    protected void doResolveAll(InetSocketAddress address, Promise<List<InetSocketAddress>> answer) {
      answer.setSuccess(List.of(((Tunnelled) address).entrance));
    }
  }
}
