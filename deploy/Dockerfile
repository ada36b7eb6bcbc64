# Build in the unpacked archive:  docker build -f deploy/Dockerfile -t runflat .
# Run:  docker run --stop-timeout 30 -p 9092:9092 -p 9094:9094 -p 9404:9404 \
#         -v /etc/runflat:/etc/runflat:ro -v /var/lib/runflat:/var/lib/runflat \
#         runflat server /etc/runflat/broker.properties
# Port 9404 needs metrics.listener=0.0.0.0:9404, because the sample binds it to loopback. It has no authentication.
FROM eclipse-temurin:25-jre

RUN useradd --system --uid 10001 --user-group runflat && install -d -o runflat -g runflat /var/lib/runflat
COPY bin /opt/runflat/bin
COPY lib /opt/runflat/lib
RUN /opt/runflat/bin/runflat create-aot-cache

USER 10001
VOLUME /var/lib/runflat
EXPOSE 9092 9093 9094 9404 9405
# The launcher execs the JVM, so the stop signal reaches it.
ENTRYPOINT ["/opt/runflat/bin/runflat"]
CMD ["--help"]
