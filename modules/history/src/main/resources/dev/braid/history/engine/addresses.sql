-- The functions that queries have for addresses and prefixes, on their text. Each stands after those that it uses.
-- A macro's argument is computed wherever it is used, so `[… FOR name IN [value]][1]` stands for "let".

CREATE TEMP MACRO family(address) AS 4 + 2 * contains(address, ':')::INTEGER;

CREATE TEMP MACRO prefix_length(address) AS
    if(contains(address, '/'), split_part(address, '/', 2)::INTEGER, 32 + 96 * contains(address, ':')::INTEGER);

-- Four bytes, or eight groups of 16 bits.
CREATE TEMP MACRO address_numbers(address) AS
    [if(contains(bare, ':'),
        [('0x0' || digits)::USMALLINT FOR digits IN string_split(replace(bare, '::', repeat(':', 10 - len(string_split(bare, ':')))), ':')],
        string_split(bare, '.')::UTINYINT[])
     FOR bare IN [split_part(address, '/', 1)]][1];

CREATE TEMP MACRO leading_numbers(address, width, bits) AS
    list_transform(address_numbers(address), lambda number, place: number - number % (1 << least(width, greatest(0, width * place - bits))));

-- The first longest run of zero groups becomes "::", as RFC 5952 has it.
CREATE TEMP MACRO ipv6_text(numbers) AS
    [replace(trim(regexp_replace(spelled, coalesce(list_max(regexp_extract_all(spelled, '(?::0){2,}:')), '-'), '-'), ':'), '-', '::')
     FOR spelled IN [':' || list_aggr([lower(to_hex(each)) FOR each IN numbers], 'string_agg', ':') || ':']][1];

CREATE TEMP MACRO prefix(address, ipv4_bits, ipv6_bits) AS CASE
    WHEN contains(address, ':')
        THEN [ipv6_text(leading_numbers(address, 16, kept)) || '/' || kept FOR kept IN [least(ipv6_bits, prefix_length(address))]][1]
    WHEN ipv4_bits = 24 AND NOT contains(address, '/') THEN rtrim(address, '0123456789') || '0/24'
    ELSE [list_aggr(leading_numbers(address, 8, kept), 'string_agg', '.') || '/' || kept FOR kept IN [least(ipv4_bits, prefix_length(address))]][1]
    END;

CREATE TEMP MACRO prefix_contains(wide, narrow) AS
    family(wide) = family(narrow) AND prefix_length(wide) <= prefix_length(narrow)
    AND leading_numbers(wide, 4 * family(wide) - 8, prefix_length(wide)) = leading_numbers(narrow, 4 * family(wide) - 8, prefix_length(wide));
