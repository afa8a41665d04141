<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.blackboard</groupId><artifactId>blackboard-parent</artifactId><version>0.8.0</version></parent>
  <artifactId>blackboard-examples</artifactId>

  <!-- Each example is deployed from its one file. This module only lints them and tests them. -->
  <properties>
    <errorprone>-Xplugin:ErrorProne -Xep:DefaultPackage:OFF</errorprone>
  </properties>

  <dependencies>
    <dependency><groupId>dev.blackboard</groupId><artifactId>blackboard-api</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.blackboard</groupId><artifactId>blackboard-node</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>com.graphhopper</groupId><artifactId>jsprit-core</artifactId><version>1.8</version><scope>test</scope></dependency>
  </dependencies>

  <build>
    <sourceDirectory>.</sourceDirectory>
    <testSourceDirectory>tests</testSourceDirectory>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <configuration><includes><include>*.java</include></includes></configuration>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <!-- These tests share one cluster, and two of them write dist/. -->
        <configuration><forkCount>1</forkCount></configuration>
      </plugin>
      <plugin>
        <groupId>com.diffplug.spotless</groupId>
        <artifactId>spotless-maven-plugin</artifactId>
        <configuration><java><includes><include>*.java</include><include>tests/*.java</include></includes></java></configuration>
      </plugin>
    </plugins>
  </build>
</project>
