<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>app</groupId>
  <artifactId>shop</artifactId>
  <version>1</version>

  <properties>
    <maven.compiler.release>25</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <blackboard.version>0.2.0</blackboard.version>
  </properties>

  <repositories>
    <repository><id>blackboard</id><url>${project.baseUri}repository</url></repository>
  </repositories>

  <dependencies>
    <!-- Rules need only the API. -->
    <dependency><groupId>dev.blackboard</groupId><artifactId>blackboard-api</artifactId><version>${blackboard.version}</version></dependency>
    <!-- Code that writes and reads tuples needs the client. -->
    <dependency><groupId>dev.blackboard</groupId><artifactId>blackboard-client</artifactId><version>${blackboard.version}</version></dependency>
    <!-- Tests run a whole node in their own process. -->
    <dependency><groupId>dev.blackboard</groupId><artifactId>blackboard-node</artifactId><version>${blackboard.version}</version><scope>test</scope></dependency>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter</artifactId><version>6.1.3</version><scope>test</scope></dependency>
  </dependencies>

  <build>
    <finalName>shop</finalName>
    <plugins>
      <plugin><artifactId>maven-compiler-plugin</artifactId><version>3.16.0</version></plugin>
      <plugin><artifactId>maven-resources-plugin</artifactId><version>3.5.0</version></plugin>
      <plugin><artifactId>maven-surefire-plugin</artifactId><version>3.6.1</version></plugin>
      <plugin><artifactId>maven-jar-plugin</artifactId><version>3.5.1</version></plugin>
    </plugins>
  </build>
</project>
