package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.serving.routing.TableProtocol.ScanParameters;

/** The request of some scans, which is encoded once for all, and the progress of their round. */
record ScanRound(ShardRequest<ScanParameters> request, ScanTiming timing) {
  ScanRound(ReportQuery query, ScanParameters parameters, ScanTiming timing) {
    this(new ShardRequest<>(query, parameters), timing);
  }
}
