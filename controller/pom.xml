<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.runflat</groupId>
    <artifactId>runflat</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>runflat-controller</artifactId>
  <description>The controller state machine, its protocol and the Raft adapter</description>

  <dependencies>
    <dependency>
      <groupId>io.runflat</groupId>
      <artifactId>runflat-controller-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.runflat</groupId>
      <artifactId>runflat-placement</artifactId>
    </dependency>
    <dependency>
      <groupId>io.runflat</groupId>
      <artifactId>runflat-lifecycle</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.ratis</groupId>
      <artifactId>ratis-server</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.ratis</groupId>
      <artifactId>ratis-metrics-default</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>io.runflat</groupId>
      <artifactId>runflat-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
