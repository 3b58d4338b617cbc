// The shapes of the nodes' replies, as far as the console reads them.

/**
 * @typedef {string | number | boolean | null} Value
 * @typedef {Record<string, Value>} Row
 * @typedef {{name: string, type: string}} Column
 * @typedef {{name: string, columns: Column[]}} Stream
 * @typedef {{columns: string[], types: string[], rows: Row[], left_out_sites?: string[], cut?: string[], partial?: string[],
 *   ends_at?: Record<string, number>}} Answer
 * @typedef {{name: string, id: number, state: string, stopped_because: string | null, columns: Column[],
 *   sql: string, allowed_lateness_ms: number}} Query
 * @typedef {{region: string, query: string, running: boolean, lacks: {stream: string, sites: string[]}[]}} RegionalFeed
 * @typedef {{window: number, late: boolean, missing_sources: number, left_out_sites?: string[], more_rows?: number,
 *   partial?: boolean, allowed_lateness_ms?: number, rows: Row[]}} Result
 * @typedef {{name: string, role: string, tenant: string | null, read_token: string, node: string, other_gateways: string[],
 *   server_time: number, regions?: number}} Session
 * @typedef {{code: string, problem: string, affects: string, advice: string}} Problem
 * @typedef {{name: string, health: string}} Node
 * @typedef {{name: string, region: string, location?: [number, number], suspended: boolean, nodes: Node[]}} Site
 * @typedef {{from: string, to: string, state: 'up' | 'down' | 'unknown', round_trip_ms: number, loss: number}} Link
 * @typedef {{from: string, to: string, paths: string[][], reason: string}} Detour
 * @typedef {{query: string, stage: number, scope: string, zone: string, slice: number, slices: number, node: string,
 *   serving: boolean, windows_behind: number | null}} Replica
 * @typedef {{sites: Site[], links: Link[], detours: Detour[], replicas: Replica[], links_unknown: number,
 *   blind_because?: string}} Network
 * @typedef {{from_ms: number, until_ms: number, cause: string, queries: string[],
 *   worst: {delay_ms: number, seal_ms: number, stages_ms: number, network_ms: number}}} Incident
 * @typedef {{stage: number, scope: string, operators: string[], replicas: {node: string}[]}} Stage
 * @typedef {{name: string, columns: Column[], network_delay_ms: number, stages: Stage[]}} Explanation
 */

export {};
