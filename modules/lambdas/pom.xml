<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.braid</groupId>
    <artifactId>braid</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>braid-lambdas</artifactId>
  <description>A step of the build, which gives each lambda an ordinary class</description>
  <properties>
    <exec.skip>true</exec.skip>
  </properties>
</project>
