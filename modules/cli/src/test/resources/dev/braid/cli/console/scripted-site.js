// Stands in for the page's `fetch`: two gateways, whose windows and faults a test sets through `site`.
{
  const trueNow = Date.now;
  const present = () => Math.floor(trueNow() / 1000) - 1;
  const columns = (...names) => names.map((name) => ({ name, type: 'BIGINT' }));
  const query = (name, rows, shape = columns('n')) =>
    ({ name, id: 1, state: 'running', sql: 'first text', columns: shape, rows, fields: {} });
  const ranked = columns('region', 'prefix', 'score', 'sent', 'lost', 'rtt_us', 'base_rtt_us', 'route_changes');
  const health = (region) => ({ region, probes: 1, sent: 10, lost: 0, rtt_sum_us: 1000, rtt_p99_ms: 1 });
  const places = [['ams', 'europe'], ['fra', 'europe'], ['sin', 'asia'], ['nyc', 'america']];
  const regions = ['america', 'asia', 'europe'];

  const site = {
    queries: Object.fromEntries([
      query('anomalies', [], ranked),
      ...regions.map((region) => query(`anomalies.${region}`, [], ranked)),
      query('region_health', regions.map(health)),
      query('totals', [{ n: 3 }]),
      query('customer_alerts', (window, tenant) =>
        [{ name: `alert of ${tenant}`, kind: 'loss', prefix: '10.0.0.0/24', seen: 50, last_met: 1000 * window }]),
      query('other', [{ n: 7 }]),
    ].map((each) => [each.name, each])),
    /** The hosts that don't answer. */
    down: [],
    /** The hosts that answer, but have lost their peers, and so give no windows. */
    cutOff: [],
    /** What /v1/queries says, if not the truth. */
    list: undefined,
    saysStale: false,
    /** What each regional feed lacks of other regions. */
    lacks: [],
    /** Why scripts are refused, if they are. */
    refusal: undefined,
    /** What a script's answer has besides its queries. */
    effects: {},
    /** Whether questions about raw rows are refused for now. */
    lacksRawRows: false,
    /** The login and the rules are in the browser's storage, since all tabs share them. */
    login: () => localStorage.getItem('site.login') ?? 'staff',
    expire: () => localStorage.setItem('site.login', 'wrong'),
    rules: () => JSON.parse(localStorage.getItem('site.rules') ?? '[]'),
    remove: (name) => localStorage.setItem('site.rules', JSON.stringify(site.rules().filter((rule) => rule.name !== name))),
    put: (rule) => {
      const whole = { customer: site.login(), name: '', kind: 'loss', prefix: '10.0.0.0/24', threshold: 5, origin_as: null,
        places: 1, seconds: 1, muted_until: null, ...rule };
      localStorage.setItem('site.rules', JSON.stringify([...site.rules().filter(({ name }) => name !== rule.name), whole]));
    },
    anomaly: (region, prefix, score) =>
      ({ region, prefix, score, sent: 10, lost: 1, rtt_us: 9000, base_rtt_us: 3000, route_changes: 0 }),
    declare: (name, rows, shape) => { site.queries[name] = query(name, rows, shape); },
    ends: 0,
    stall: (name) => { site.queries[name].last = present(); },
    recreate: (name, rows) => { site.queries[name] = { ...query(name, rows), id: 2, sql: 'second text' }; },
    stepBrowserClock: (millis) => { Date.now = () => trueNow() + millis; },
  };
  window.site = site;

  function stream(url, asked, { signal, headers }) {
    const rowsOf = ({ rows }, window) => (Array.isArray(rows) ? rows : rows(window, headers.Authorization.slice(7)));
    const open = new Set(asked.map(([name, from]) => {
      const query = site.queries[name];
      return { name, query, next: Number(from ?? query?.last ?? present()) };
    }));
    let timer;
    const body = new ReadableStream({
      start(out) {
        const send = (type, data) => out.enqueue(`event: ${type}\ndata: ${JSON.stringify(data)}\n\n`);
        const fail = () => { clearInterval(timer); out.error(new TypeError('lost')); };
        signal.addEventListener('abort', fail);
        timer = setInterval(() => {
          if (site.down.includes(url.host)) return fail();
          for (const each of open) {
            const { name, query } = each;
            if (!query || query !== site.queries[name]) {
              send('end', { query: name, error: 'the query was dropped' });
              site.ends++;
              open.delete(each);
              continue;
            }
            while (!site.cutOff.includes(url.host) && each.next <= (query.last ?? present()))
              send('window', { query: name, window: each.next++, late: false, missing_sources: 0, ...query.fields, rows: rowsOf(query, each.next - 1) });
            send('status', { query: name, stale: site.saysStale, waiting_for: [] });
          }
          if (open.size) return;
          clearInterval(timer);
          out.close();
        }, 50);
      },
    });
    return new Response(body.pipeThrough(new TextEncoderStream()));
  }

  function run(script, isDry) {
    if (site.refusal) return Response.json({ error: site.refusal }, { status: 400 });
    const [sql, name] = /CREATE QUERY (\w+)[^;]*/.exec(script) ?? [];
    if (name && !isDry) site.queries[name] = { ...query(name, [{ n: 1 }]), sql, first: present() };
    return Response.json({ queries: name ? [{ name, columns: [], stages: [] }] : [], definitions: [], ...site.effects });
  }

  function table(name, call, user, { method, body }) {
    if (method === 'POST' && call === 'rows') JSON.parse(body).forEach(site.put);
    if (call === 'swap') {
      const [before, after] = JSON.parse(body);
      if (JSON.stringify(site.rules().find((rule) => rule.name === (after ?? before).name) ?? null) !== JSON.stringify(before))
        return Response.json({ error: 'the row is no longer as it was read' }, { status: 409 });
      if (after) site.put(after);
      else site.remove(before.name);
    }
    return Response.json({ rows: name === 'rules' ? site.rules().filter(({ customer }) => customer === user) : [{ prefix: '10.0.0.0/16' }] });
  }

  function answer(sql) {
    const until = Number(/< to_timestamp\((\d+)/.exec(sql)?.[1]);
    if (until > (site.queries.anomalies.last ?? Infinity) + 1 || (site.lacksRawRows && sql.includes('route_changes')))
      return Response.json({ error: 'a site does not answer' }, { status: 503 });
    return new Response(`event: answer\ndata: ${JSON.stringify(site.answer ?? { columns: [], types: [], rows: [] })}\n\n`);
  }

  const realFetch = fetch;
  window.fetch = async (address, options) => {
    const url = new URL(address, location.href);
    const [, v1, what, name, windows] = url.pathname.split('/');
    if (v1 !== 'v1') return realFetch(address, options);
    if (site.down.includes(url.host)) throw new TypeError('no answer');
    if (what === 'table-version') return Response.json({ version: '1' });
    // A token is its tenant's name.
    const user = options.headers?.Authorization?.slice(7) ?? site.login();
    if (user === 'wrong' && options.method !== 'DELETE') return Response.json({ error: 'wrong token' }, { status: 401 });
    if (what === 'session' && options.method === 'POST') localStorage.setItem('site.login', user);
    if (what === 'session' && options.method === 'DELETE' && user !== 'staff') site.expire();
    if (what === 'tables') return table(name, windows, user, options);
    if (what === 'sql') site.remove(/name = '(.*)'/.exec(options.body)[1]);
    if (what === 'select') return answer(options.body);
    if (what === 'windows')
      return stream(url, url.searchParams.get('queries').split(',').map((item) => item.split(':')), options);
    if (what === 'queries' && options.method === 'POST') return run(options.body, url.searchParams.has('dry_run'));
    if (windows && Number(url.searchParams.get('from')) < site.queries[name]?.first)
      return Response.json({ error: 'not kept', oldest_window: site.queries[name].first }, { status: 410 });
    if (windows) return stream(url, [[name, url.searchParams.get('from')]], options);
    return Response.json({
      name: 'read', role: 'analyst', tenant: user === 'staff' ? null : user, regions: 3, read_token: user, other_gateways: ['http://second.test/'], server_time: trueNow(),
      queries: site.list ?? Object.values(site.queries),
      regional_feeds: regions.map((region) => ({ region, query: `anomalies.${region}`, running: true, lacks: site.lacks })),
      links: [], detours: [], replicas: [],
      sites: places.map(([name, region], index) => ({ name, region, location: [10 * index, 40 * index], nodes: [] })),
    });
  };
}
