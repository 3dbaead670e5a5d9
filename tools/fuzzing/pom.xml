<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.caravel.adrollup</groupId>
    <artifactId>adrollup-parent</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>adrollup-fuzzing</artifactId>
  <description>Fuzz targets for the decoders of files, node messages and requests</description>

  <properties>
    <distribution.directory>fuzzing</distribution.directory>
  </properties>

  <dependencies>
    <dependency>
      <groupId>com.caravel.adrollup</groupId>
      <artifactId>adrollup-ingest</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.caravel.adrollup</groupId>
      <artifactId>adrollup-log</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.caravel.adrollup</groupId>
      <artifactId>adrollup-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.caravel.adrollup</groupId>
      <artifactId>adrollup-engine</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.caravel.adrollup</groupId>
      <artifactId>adrollup-simulation</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer</artifactId>
      <version>0.30.0</version>
      <scope>runtime</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
