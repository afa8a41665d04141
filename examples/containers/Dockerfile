# Build it in the top folder of an unpacked release:
#
#   docker build -f examples/containers/Dockerfile -t blackboard .

# It takes a whole JDK, because a deploy may compile a program.
FROM eclipse-temurin:25-jdk

COPY lib /opt/blackboard/lib
COPY examples /opt/blackboard/examples
COPY scripts/launch.sh /opt/blackboard/scripts/
COPY blackboard meridian /opt/blackboard/
RUN install -d -o 10001 -g 10001 /var/lib/blackboard

ENV PATH=/opt/blackboard:$PATH HOME=/tmp
USER 10001:10001
EXPOSE 7100 7101

# The launcher replaces itself with the JVM, so the node is the first process and gets SIGTERM.
ENTRYPOINT ["blackboard"]
