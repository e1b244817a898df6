<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>clickledger</groupId>
    <artifactId>clickledger</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>clickledger-server</artifactId>
  <description>The HTTP API and the wiring of one node.</description>

  <dependencies>
    <dependency>
      <groupId>clickledger</groupId>
      <artifactId>clickledger-cluster</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>clickledger</groupId>
      <artifactId>clickledger-recount</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>com.ethlo.time</groupId>
      <artifactId>itu</artifactId>
      <version>1.17.0</version>
    </dependency>
  </dependencies>
</project>
