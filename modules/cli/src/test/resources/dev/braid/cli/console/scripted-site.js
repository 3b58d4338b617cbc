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
    anomaly: (region, prefix, score) =>
      ({ region, prefix, score, sent: 10, lost: 1, rtt_us: 9000, base_rtt_us: 3000, route_changes: 0 }),
    declare: (name, rows, shape) => { site.queries[name] = query(name, rows, shape); },
    ends: 0,
    stall: (name) => { site.queries[name].last = present(); },
    recreate: (name, rows) => { site.queries[name] = { ...query(name, rows), id: 2, sql: 'second text' }; },
    stepBrowserClock: (millis) => { Date.now = () => trueNow() + millis; },
  };
  window.site = site;

  function stream(url, asked, signal) {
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
              send('window', { query: name, window: each.next++, late: false, missing_sources: 0, ...query.fields, rows: query.rows });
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
    return Response.json({ queries: name ? [{ name, columns: [], stages: [] }] : [], definitions: [] });
  }

  const realFetch = fetch;
  window.fetch = async (address, options) => {
    const url = new URL(address, location.href);
    const [, v1, what, name, windows] = url.pathname.split('/');
    if (v1 !== 'v1') return realFetch(address, options);
    if (site.down.includes(url.host)) throw new TypeError('no answer');
    if (what === 'windows')
      return stream(url, url.searchParams.get('queries').split(',').map((item) => item.split(':')), options.signal);
    if (what === 'queries' && options.method === 'POST') return run(options.body, url.searchParams.has('dry_run'));
    if (windows && Number(url.searchParams.get('from')) < site.queries[name]?.first)
      return Response.json({ error: 'not kept', oldest_window: site.queries[name].first }, { status: 410 });
    if (windows) return stream(url, [[name, url.searchParams.get('from')]], options.signal);
    return Response.json({
      name: 'read', role: 'analyst', read_token: 'token', other_gateways: ['http://second.test/'], server_time: trueNow(),
      queries: site.list ?? Object.values(site.queries),
      regional_feeds: regions.map((region) => ({ region, query: `anomalies.${region}`, running: true, lacks: site.lacks })),
      links: [], detours: [], replicas: [],
      sites: places.map(([name, region], index) => ({ name, region, location: [10 * index, 40 * index], nodes: [] })),
    });
  };
}
