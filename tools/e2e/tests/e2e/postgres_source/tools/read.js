// Prints what node-postgres reads from the database at the URL.
const { Client } = require("pg");

(async () => {
  const client = new Client({ connectionString: process.argv[2] });
  await client.connect();
  for (const [text, values] of [
    ["SELECT * FROM customers WHERE id = ANY ($1) ORDER BY id", [[1, 2]]],
    ["SELECT * FROM orders WHERE placed < $1 ORDER BY id", [new Date("2024-01-02T00:00:00Z")]],
    ["SELECT * FROM monthly WHERE orders > $1 ORDER BY month", [10]],
    ["SELECT column_name, data_type, column_default FROM information_schema.columns WHERE table_name = $1 ORDER BY ordinal_position", ["orders"]],
  ]) {
    console.log(JSON.stringify((await client.query(text, values)).rows));
  }
  await client.end();
})();
