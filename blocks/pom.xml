<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>clickledger</groupId>
    <artifactId>clickledger</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>clickledger-blocks</artifactId>
  <description>Attempts as blocks of columns, which the client and the nodes both pack.</description>

  <properties>
    <!-- The client uses it. -->
    <maven.compiler.release>17</maven.compiler.release>
    <maven.compiler.testRelease>25</maven.compiler.testRelease>
  </properties>
</project>
