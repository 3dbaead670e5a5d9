// Prints what node-postgres reads. The environment has the connection's parameters.
const { Client } = require("pg");

async function main() {
  const ca = require("node:fs").readFileSync(process.env.PGSSLROOTCERT);
  const client = new Client({ ssl: { ca, servername: "central.adrollup.internal" } });
  await client.connect();
  const text = "SELECT sum(cost_micros) AS cost, min(event_time) AS first FROM events WHERE campaign = ANY($1) AND event_time < $2";
  const { rows } = await client.query({ name: "cost", text, values: [[1, 2], new Date()] });
  console.log(rows[0].cost, rows[0].first.getTime());
  await client.query("SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY 1)").catch((error) => console.log(error.code));
  await client.end();
}

main();
