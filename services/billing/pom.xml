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
  <artifactId>adrollup-billing</artifactId>
  <description>Billing statements</description>

  <dependencies>
    <dependency>
      <groupId>com.caravel.adrollup</groupId>
      <artifactId>adrollup-control</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.caravel.adrollup</groupId>
      <artifactId>adrollup-reconcile</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.caravel.adrollup</groupId>
      <artifactId>adrollup-metadata</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.caravel.adrollup</groupId>
      <artifactId>adrollup-query</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.caravel.adrollup</groupId>
      <artifactId>adrollup-simulation</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.caravel.adrollup</groupId>
      <artifactId>adrollup-workload</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
