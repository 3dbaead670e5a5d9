package com.caravel.adrollup.server.http;

import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;

/** A response header in the forms that the encoders copy and hash fastest. */
record ResponseHeader(AsciiString name, AsciiString lowerCaseName, AsciiString value) {
  static ResponseHeader of(String name, String value) {
    AsciiString asciiName = new AsciiString(name);
    return new ResponseHeader(asciiName, asciiName.toLowerCase(), encodeValue(value));
  }

  ResponseHeader withValue(String newValue) {
    return new ResponseHeader(name, lowerCaseName, encodeValue(newValue));
  }

  /** A control character could end the header, so it becomes a space. */
  private static AsciiString encodeValue(String value) {
    AsciiString encoded = new AsciiString(value.getBytes(StandardCharsets.ISO_8859_1), false);
    return HttpHeaderValidationUtil.validateValidHeaderValue(encoded) < 0
        ? encoded
        : new AsciiString(value.replaceAll("\\p{Cntrl}", " ").strip());
  }
}
