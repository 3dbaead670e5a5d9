package com.caravel.adrollup.server.sql;

import com.caravel.adrollup.export.raw.RawEventService;
import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.config.TlsContexts;
import com.caravel.adrollup.server.node.Feature;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.server.query.ReportRequests;
import com.caravel.adrollup.server.query.ResponseMemory;
import java.net.InetSocketAddress;
import java.util.List;

/** SQL on central nodes: {@code POST /v1/sql}, and the PostgreSQL protocol if sql_bind is set. */
public final class SqlFeature implements Feature {
  @Override
  public List<Setting<?>> getSettings() {
    return SqlSettings.ALL;
  }

  @Override
  public void install(NodeContext node) {
    if (node.getRole() != NodeRole.CENTRAL) {
      return;
    }
    SqlService service =
        new SqlService(
            node.getComponent(QueryService.class),
            node.getComponent(RawEventService.class),
            node.getComponent(ReportRequests.class),
            node.getComponent(ResponseMemory.class));
    node.getRouter()
        .addRoute("POST", "/v1/sql", Scope.REPORT, new SqlRoute(service)::runStatements);
    ConnectionRegistry connections = new ConnectionRegistry(service::getSettings);
    node.getMetrics().addSource(connections::addMetrics);
    InetSocketAddress address = node.getConfig().resolveSqlAddress();
    if (address != null) {
      node.addListener(
          (tokenVerifier, observer) ->
              new SqlServer(
                  address,
                  new SqlConnection.Services(
                      service,
                      connections,
                      tokenVerifier,
                      observer,
                      TlsContexts.createSocketContext(node.getConfig().httpTls()))));
    }
  }
}
