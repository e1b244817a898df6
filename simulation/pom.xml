<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>clickledger</groupId>
    <artifactId>clickledger</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>clickledger-simulation</artifactId>
  <description>The seeded simulation of a whole cluster on one thread.</description>

  <properties>
    <!-- Many simulated clusters share one JVM; see junit-platform.properties and Runs. -->
    <test.forks>1</test.forks>
    <test.jvm>-Xmx8g -XX:+UseParallelGC -XX:+UseTransparentHugePages</test.jvm>
    <skipTests>${skip.simulation}</skipTests>
  </properties>

  <dependencies>
    <dependency>
      <groupId>clickledger</groupId>
      <artifactId>clickledger-server</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>clickledger</groupId>
      <artifactId>clickledger-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>clickledger</groupId>
      <artifactId>clickledger-cluster</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <systemPropertyVariables>
            <slf4j.provider>clickledger.simulation.world.Logs</slf4j.provider>
          </systemPropertyVariables>
        </configuration>
      </plugin>
      <!-- The fault tests plant the same bugs in real nodes. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <id>default-jar</id>
            <phase>none</phase>
          </execution>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>fast</id>
      <properties>
        <groups>fast</groups>
        <failIfNoTests>true</failIfNoTests>
      </properties>
    </profile>
  </profiles>
</project>
