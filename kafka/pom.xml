<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.runflat</groupId>
    <artifactId>runflat</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>runflat-kafka</artifactId>
  <description>The Kafka protocol: connections and request handlers</description>

  <dependencies>
    <dependency>
      <groupId>io.runflat</groupId>
      <artifactId>runflat-groups</artifactId>
    </dependency>
    <dependency>
      <groupId>io.runflat</groupId>
      <artifactId>runflat-groups</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka-clients</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
    <dependency>
      <groupId>org.xerial.snappy</groupId>
      <artifactId>snappy-java</artifactId>
    </dependency>
    <dependency>
      <groupId>com.nimbusds</groupId>
      <artifactId>nimbus-jose-jwt</artifactId>
    </dependency>
    <dependency>
      <groupId>io.runflat</groupId>
      <artifactId>runflat-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
