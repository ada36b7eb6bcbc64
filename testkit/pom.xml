<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.runflat</groupId>
    <artifactId>runflat</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>runflat-testkit</artifactId>
  <description>Deterministic event loops, network and file system for tests and the simulator</description>

  <dependencies>
    <dependency>
      <groupId>io.runflat</groupId>
      <artifactId>runflat-common</artifactId>
    </dependency>
    <dependency>
      <groupId>io.runflat</groupId>
      <artifactId>runflat-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter-api</artifactId>
      <scope>provided</scope>
    </dependency>
  </dependencies>
</project>
