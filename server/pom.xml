<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.runflat</groupId>
    <artifactId>runflat</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>runflat-server</artifactId>
  <description>Configuration, wiring and lifecycle of a broker or controller process</description>

  <dependencies>
    <dependency>
      <groupId>io.runflat</groupId>
      <artifactId>runflat-kafka</artifactId>
    </dependency>
    <dependency>
      <groupId>io.runflat</groupId>
      <artifactId>runflat-controller</artifactId>
    </dependency>
    <dependency>
      <groupId>io.runflat</groupId>
      <artifactId>runflat-object-store</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.code.gson</groupId>
      <artifactId>gson</artifactId>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-exposition-textformats</artifactId>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-instrumentation-jvm</artifactId>
    </dependency>
    <dependency>
      <groupId>io.runflat</groupId>
      <artifactId>runflat-testkit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-pkitesting</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
