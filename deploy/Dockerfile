# Build it in an unpacked release archive: docker build -f deploy/Dockerfile -t clickledger:VERSION .
FROM eclipse-temurin:25-jre

COPY clickledger THIRD-PARTY.txt /opt/clickledger/
COPY lib /opt/clickledger/lib
RUN useradd --uid 7400 --user-group --no-create-home clickledger \
    && ln -s /opt/clickledger/clickledger /usr/local/bin/ \
    && install -d -o clickledger -g clickledger -m 700 /var/lib/clickledger/data /var/lib/clickledger/state /run/clickledger

# A number, so that Kubernetes can tell that it is not root.
USER 7400:7400
# The node must own this folder, and so creates it below the mount.
ENV CLICKLEDGER_RUN_DIR=/run/clickledger/marks
VOLUME ["/var/lib/clickledger/data", "/var/lib/clickledger/state"]
EXPOSE 7400 7450
ENTRYPOINT ["/opt/clickledger/clickledger"]
CMD ["node", "--config", "/etc/clickledger"]
