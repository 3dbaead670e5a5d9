package com.caravel.adrollup.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ConfigurationPageTest {
  @Test
  void listsEverySettingWithItsDefault() throws IOException {
    assertThat(Files.readString(Path.of("../../docs/configuration.md")))
        .contains(
            Features.getAllSettings().stream()
                .map(
                    setting ->
                        "| `%s` | %s |"
                            .formatted(
                                setting.key(),
                                setting.defaultText().isEmpty()
                                    ? ""
                                    : '`' + setting.defaultText() + '`'))
                .toList());
  }
}
