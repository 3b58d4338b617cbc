import { holdsAddresses } from '../data/filters.js';
import { html, live, nothing } from '../libraries.js';
import { entered } from './format.js';

/** @import { App } from '../app.js' */
/** @import { Column } from '../data/replies.js' */

/**
 * The filters that these columns allow, and the buttons that export what passes them.
 * @param {App} app @param {Column[]} columns @param {string[]} regions @param {unknown} exports
 */
export function filterBar(app, columns, regions, exports) {
  const has = (/** @type {string} */ name) => columns.some((column) => column.name === name);
  const hasAddresses = columns.some(holdsAddresses);
  const hint = [hasAddresses && 'Prefix, address', has('origin_as') && 'AS64500'].filter(Boolean).join(', ');
  const named = [...new Set([...regions, app.place.region])].filter(Boolean).sort();
  /** @type {[string, string][]} */
  const regionChoices = named.map((region) => [region, region]);
  return html`
    <div class="filters">
      <input type="search" aria-label="Search" placeholder=${hint ? `${hint} or text` : 'Search'}
        .value=${live(app.place.search)} @input=${(/** @type {Event} */ event) => app.adjust({ search: entered(event) })}>
      ${has('region') ? choice(app, 'region', 'Region', [['', 'All regions'], ...regionChoices]) : nothing}
      ${
        hasAddresses
          ? choice(app, 'family', 'Address family', [
              ['', 'IPv4 and IPv6'],
              ['4', 'IPv4'],
              ['6', 'IPv6'],
            ])
          : nothing
      }
      ${exports}
    </div>`;
}

/**
 * @param {App} app @param {'region' | 'family' | 'span' | 'past'} field @param {string} label
 * @param {[value: string, text: string][]} options
 */
export function choice(app, field, label, options) {
  return html`
    <select aria-label=${label} @change=${(/** @type {Event} */ event) => app.adjust({ [field]: entered(event) })}>
      ${options.map(([value, text]) => html`<option value=${value} .selected=${live(value === app.place[field])}>${text}</option>`)}
    </select>`;
}
