package com.caravel.adrollup.store.archive;

import com.caravel.adrollup.transport.ObjectStorage.ListedObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one listing shows of some {@link FileObjects}.
 *
 * @param missingParts the indexes of the parts that do not exist or have a wrong size
 * @param fingerprint identifies the versions of the other parts
 * @param otherNames the receipts and temporary files
 */
record FileListing(List<Integer> missingParts, String fingerprint, List<String> otherNames) {
  private static final String RECEIPT_PREFIX = "receipt.";

  /** A receipt that matches no fingerprint. */
  static final String CORRUPTION_RECEIPT = RECEIPT_PREFIX + "corrupt";

  static FileListing create(List<ListedObject> objects, long sizeBytes) {
    Map<String, ListedObject> objectsByName = new TreeMap<>();
    objects.forEach(object -> objectsByName.put(object.name(), object));
    List<Integer> missingParts = new ArrayList<>();
    List<ListedObject> parts = new ArrayList<>();
    for (long offset = 0; offset < sizeBytes; offset += FileObjects.PART_BYTES) {
      int index = (int) (offset / FileObjects.PART_BYTES);
      ListedObject part = objectsByName.remove(Integer.toString(index));
      if (part != null
          && part.sizeBytes() == Math.min(FileObjects.PART_BYTES, sizeBytes - offset)) {
        parts.add(part);
      } else {
        missingParts.add(index);
      }
    }
    return new FileListing(
        missingParts, ListedObject.computeFingerprint(parts), List.copyOf(objectsByName.keySet()));
  }

  String getReceiptName(String signer) {
    return RECEIPT_PREFIX + fingerprint + "." + signer;
  }

  List<String> listReceipts() {
    return otherNames.stream()
        .filter(name -> name.startsWith(RECEIPT_PREFIX) && !name.endsWith(".tmp"))
        .toList();
  }

  /** Returns the signers of the receipts for exactly the listed parts. */
  List<String> listSigners() {
    String prefix = getReceiptName("");
    return listReceipts().stream()
        .filter(name -> missingParts.isEmpty() && name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()))
        .toList();
  }
}
