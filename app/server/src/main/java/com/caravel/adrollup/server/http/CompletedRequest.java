package com.caravel.adrollup.server.http;

import com.caravel.adrollup.server.auth.Principal;
import java.net.InetAddress;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a request, for metrics and logs.
 *
 * @param route null if none matched
 * @param principal null if the request had no valid token or needed none
 * @param errorCode the problem document's code, or empty
 * @param errorDetail the problem document's detail, or empty
 */
public record CompletedRequest(
    String requestId,
    String path,
    @Nullable Route route,
    @Nullable Principal principal,
    InetAddress clientAddress,
    int status,
    String errorCode,
    String errorDetail,
    long elapsedNanos,
    Map<String, Object> auditDetails) {}
