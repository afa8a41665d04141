<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.blackboard</groupId><artifactId>blackboard-parent</artifactId><version>0.8.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>blackboard-tools</artifactId>

  <dependencies>
    <dependency><groupId>dev.blackboard</groupId><artifactId>blackboard-kafka</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.blackboard</groupId><artifactId>blackboard-s3</artifactId><version>${project.version}</version><scope>runtime</scope></dependency>
    <dependency><groupId>dev.blackboard</groupId><artifactId>blackboard-node</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.blackboard</groupId><artifactId>blackboard-tools-check</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId></dependency>
  </dependencies>
</project>
