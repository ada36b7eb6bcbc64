package io.runflat.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioDomainSocketChannel;
import io.netty.channel.socket.nio.NioServerDomainSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.file.Path;

/** The kind of socket that a {@link NettyEventLoop} listens and connects with. */
public sealed interface SocketFamily {
    SocketFamily TCP = new Tcp();

    Channel createChannel();

    ServerChannel createServerChannel();

    SocketAddress mapAddress(InetSocketAddress address);

    record Tcp() implements SocketFamily {
        @Override
        public Channel createChannel() {
            return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
        }

        @Override
        public ServerChannel createServerChannel() {
            return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
        }

        @Override
        public SocketAddress mapAddress(InetSocketAddress address) {
            return address;
        }
    }

    /** Replaces each port by a socket file in {@code directory}, for a cluster that the network must not reach. */
    record UnixDomain(Path directory) implements SocketFamily {
        public UnixDomainSocketAddress getAddress(int port) {
            return UnixDomainSocketAddress.of(directory.resolve(Integer.toString(port)));
        }

        @Override
        public Channel createChannel() {
            return Epoll.isAvailable() ? new EpollDomainSocketChannel() : new NioDomainSocketChannel();
        }

        @Override
        public ServerChannel createServerChannel() {
            return Epoll.isAvailable() ? new EpollServerDomainSocketChannel() : new NioServerDomainSocketChannel();
        }

        @Override
        public SocketAddress mapAddress(InetSocketAddress address) {
            UnixDomainSocketAddress mapped = getAddress(address.getPort());
            return Epoll.isAvailable()
                    ? new DomainSocketAddress(mapped.getPath().toFile())
                    : mapped;
        }
    }
}
