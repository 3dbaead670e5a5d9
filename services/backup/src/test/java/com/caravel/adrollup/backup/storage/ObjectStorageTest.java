package com.caravel.adrollup.backup.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.transport.ObjectStorage;
import com.caravel.adrollup.transport.system.JvmCommands;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.gaul.s3proxy.S3Proxy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObjectStorageTest {
  private static final Map<String, String> CREDENTIALS =
      Map.of("AWS_ACCESS_KEY_ID", "test-key", "AWS_SECRET_ACCESS_KEY", "test-secret");

  @Test
  void storesObjectsInAnExistingDirectory(@TempDir Path root) throws IOException {
    assertContract(ObjectStorages.openStorage(root.toString(), Map.of()), 3);
    assertThatThrownBy(() -> ObjectStorages.openStorage(root + "/unmounted", Map.of()))
        .hasMessageContaining("not an existing directory");
  }

  @Test
  void refusesUrlsWithCredentialsOrWithoutABucket() {
    for (String url :
        List.of(
            "relative",
            "https://key:secret@127.0.0.1/bucket",
            "https://127.0.0.1/bucket?key=secret",
            "https://127.0.0.1/")) {
      assertThatThrownBy(() -> CommonSettings.BACKUP_URL.parseValue(url))
          .hasMessageContaining("Invalid setting backup_url");
    }
  }

  @Test
  void signsForTheRegionOfAnAmazonEndpoint() {
    Map<String, String> variables = Map.of("AWS_REGION", "ap-south-1");
    URI regionalUrl = URI.create("https://s3.eu-west-1.amazonaws.com/bucket");
    URI otherUrl = URI.create("https://127.0.0.1/bucket");

    assertThat(S3Storage.selectRegion(regionalUrl, variables)).isEqualTo("eu-west-1");
    assertThat(S3Storage.selectRegion(otherUrl, variables)).isEqualTo("ap-south-1");
    assertThat(S3Storage.selectRegion(otherUrl, Map.of())).isEqualTo("us-east-1");
  }

  @Test
  void storesObjectsOnAnS3Server(@TempDir Path root) throws Exception {
    int port;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    Process server = startServer(root, port);
    try {
      String url = "http://127.0.0.1:%d/bucket/some/prefix".formatted(port);
      ObjectStorage storage = ObjectStorages.openStorage(url, CREDENTIALS);
      waitUntilListening(server, port, root.resolve("log"));
      // One page of a listing has at most 1,000 keys.
      assertContract(storage, 1_003);
      ObjectStorage unauthorized =
          ObjectStorages.openStorage(
              url, Map.of("AWS_ACCESS_KEY_ID", "test-key", "AWS_SECRET_ACCESS_KEY", "wrong"));
      assertThatThrownBy(() -> unauthorized.listNames("chunks/a"))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("403");
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  private static void assertContract(ObjectStorage storage, int objectCount) throws IOException {
    assertThat(storage.listNames("chunks/a")).isEmpty();
    List<String> names = IntStream.range(0, objectCount).mapToObj("%04d"::formatted).toList();
    for (String name : names) {
      storage.putObject("chunks/a/" + name, new byte[] {1});
    }
    byte[] contents = new byte[16 << 20];
    new Random(1).nextBytes(contents);
    storage.putObject("chunks/a/0000", contents);
    storage.putObject("chunks/ab/other", new byte[] {2});
    assertThat(Arrays.mismatch(storage.getObject("chunks/a/0000"), contents)).isEqualTo(-1);
    assertThat(storage.getRange("chunks/a/0000", 1 << 20, 100))
        .isEqualTo(Arrays.copyOfRange(contents, 1 << 20, (1 << 20) + 100));
    for (int offset : new int[] {0, 5}) {
      assertThatThrownBy(() -> storage.getRange("chunks/ab/other", offset, 2))
          .isInstanceOf(EOFException.class);
    }
    assertThatThrownBy(() -> storage.getRange("chunks/ab/missing", 0, 1))
        .isInstanceOf(NoSuchFileException.class);

    storage.deleteObject("chunks/a/0000");
    storage.deleteObject("chunks/a/0000");
    assertThat(storage.listNames("chunks/a")).isEqualTo(names.subList(1, objectCount));
    assertThatThrownBy(() -> storage.getObject("chunks/a/0000"))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("chunks/a/0000");
  }

  /** Runs S3Proxy in its own process, because its archive includes its own logging libraries. */
  private static Process startServer(Path root, int port) throws Exception {
    Files.createDirectories(root.resolve("data/bucket"));
    Path properties =
        Files.writeString(
            root.resolve("s3proxy.conf"),
            """
            s3proxy.endpoint=http://127.0.0.1:%d
            s3proxy.authorization=aws-v4
            s3proxy.identity=test-key
            s3proxy.credential=test-secret
            jclouds.provider=filesystem
            jclouds.filesystem.basedir=%s
            """
                .formatted(port, root.resolve("data")));
    Path archive =
        Path.of(S3Proxy.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    return new ProcessBuilder(
            JvmCommands.EXECUTABLE,
            "-XX:TieredStopAtLevel=1",
            "-jar",
            archive.toString(),
            "--properties",
            properties.toString())
        .redirectErrorStream(true)
        .redirectOutput(root.resolve("log").toFile())
        .start();
  }

  private static void waitUntilListening(Process server, int port, Path logFile) throws Exception {
    for (int attempt = 0; attempt < 600 && server.isAlive(); attempt++) {
      try {
        new Socket(InetAddress.getLoopbackAddress(), port).close();
        return;
      } catch (IOException e) {
        Thread.sleep(100);
      }
    }
    throw new IOException("S3Proxy did not start: " + Files.readString(logFile));
  }
}
