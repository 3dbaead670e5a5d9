package com.caravel.adrollup.metadata;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.Message;

/** One revision of a document, with its content. */
public final class Revision {
  private final DocumentId id;
  private final byte[] content;

  Revision(DocumentId id, byte[] content) {
    this.id = id;
    this.content = content;
  }

  /**
   * Creates a revision, which takes ownership of content. An immutable document has version 0.
   *
   * @throws ServiceException {@code result_too_large}
   */
  public static Revision create(String kind, String name, long version, byte[] content) {
    if (content.length > Message.MAX_PAYLOAD_BYTES) {
      throw new ServiceException(
          ErrorCategory.TOO_LARGE,
          "result_too_large",
          "The %s has %d bytes, above the limit of %d"
              .formatted(kind, content.length, Message.MAX_PAYLOAD_BYTES));
    }
    return new Revision(
        new DocumentId(kind, name, version, DocumentId.computeDigest(content)), content);
  }

  public DocumentId getId() {
    return id;
  }

  byte[] getContent() {
    return content;
  }
}
