package com.caravel.adrollup.fuzzing;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.store.version.Manifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** A manifest is rejected with an IOException, or survives a round trip. */
final class ManifestTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() {
    try {
      return List.of(Samples.createStore().disk().readAll(Manifest.FILE.path()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean checkInput(byte[] input) {
    try {
      Manifest manifest = Manifest.FILE.decode(Samples.repairChecksum(input));
      Samples.checkEqual(manifest, Json.MAPPER.convertValue(manifest, Manifest.class));
      return true;
    } catch (IOException | UnsupportedFormatException e) {
      return false;
    }
  }
}
