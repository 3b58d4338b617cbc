<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.braid</groupId>
    <artifactId>braid</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>braid-wire</artifactId>
  <description>Byte-level encoding and digests</description>
  <dependencies>
    <!-- Only so that it is built before any other code. -->
    <dependency>
      <groupId>dev.braid</groupId>
      <artifactId>braid-lambdas</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
