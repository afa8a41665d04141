<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.blackboard</groupId><artifactId>blackboard-parent</artifactId><version>0.8.0</version><relativePath>../../../pom.xml</relativePath></parent>
  <artifactId>meridian-app</artifactId>

  <dependencies>
    <dependency><groupId>dev.blackboard</groupId><artifactId>meridian-rules</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.blackboard</groupId><artifactId>blackboard-client</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.blackboard</groupId><artifactId>blackboard-web</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.blackboard</groupId><artifactId>blackboard-cli</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.blackboard</groupId><artifactId>blackboard-topics</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
    <dependency><groupId>com.carrotsearch</groupId><artifactId>hppc</artifactId><version>0.10.0</version></dependency>
    <dependency><groupId>de.siegmar</groupId><artifactId>fastcsv</artifactId><version>4.3.0</version></dependency>
    <dependency><groupId>commons-io</groupId><artifactId>commons-io</artifactId><version>2.20.0</version></dependency>
    <dependency><groupId>org.apache.commons</groupId><artifactId>commons-compress</artifactId><version>1.28.0</version></dependency>
    <dependency><groupId>org.openstreetmap.pbf</groupId><artifactId>osmpbf</artifactId><version>1.6.1</version></dependency>
    <dependency><groupId>org.locationtech.jts</groupId><artifactId>jts-core</artifactId><version>1.20.0</version></dependency>
    <dependency><groupId>org.opentripplanner</groupId><artifactId>gtfs-realtime-protobuf</artifactId><version>2.7.0</version></dependency>
    <dependency><groupId>dev.blackboard</groupId><artifactId>blackboard-node</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>dev.blackboard</groupId><artifactId>blackboard-sim</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId><scope>test</scope></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <!-- As a service has it. -->
        <configuration><argLine>--add-modules=jdk.incubator.vector --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow</argLine></configuration>
      </plugin>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <executions>
          <execution>
            <id>default-testCompile</id>
            <!-- The tests use the generator. Its module depends on this one, so they take its sources. -->
            <configuration>
              <compileSourceRoots>
                <root>${project.basedir}/src/test/java</root>
                <root>${maven.multiModuleProjectDirectory}/tools/meridian/src/main/java</root>
              </compileSourceRoots>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
