-- Flattens the tables of the OMOP common data model into the rows of schema.toml.
-- inputs.toml declares them.

-- Every site of the network must use the same index date.
CREATE MACRO index_date() AS DATE '2018-12-31';

CREATE TABLE exported_views AS
SELECT view_name FROM duckdb_views()
WHERE view_name IN (
    'person', 'concept_ancestor', 'condition_era', 'drug_era', 'condition_occurrence',
    'drug_exposure', 'visit_occurrence', 'device_exposure', 'procedure_occurrence', 'measurement',
    'observation', 'observation_period');

-- A table that the site did not export has no rows.
CREATE VIEW IF NOT EXISTS condition_occurrence
    (person_id, condition_concept_id, condition_start_date, condition_end_date,
     condition_source_concept_id)
    AS SELECT '', 0, NULL::DATE, NULL::DATE, 0 LIMIT 0;
CREATE VIEW IF NOT EXISTS drug_exposure
    (person_id, drug_concept_id, drug_exposure_start_date, drug_exposure_end_date, days_supply)
    AS SELECT '', 0, NULL::DATE, NULL::DATE, 0 LIMIT 0;
CREATE VIEW IF NOT EXISTS visit_occurrence
    (person_id, visit_concept_id, visit_start_date, visit_end_date)
    AS SELECT '', 0, NULL::DATE, NULL::DATE LIMIT 0;
CREATE VIEW IF NOT EXISTS device_exposure
    (person_id, device_concept_id, device_exposure_start_date, device_exposure_end_date)
    AS SELECT '', 0, NULL::DATE, NULL::DATE LIMIT 0;
CREATE VIEW IF NOT EXISTS procedure_occurrence
    (person_id, procedure_concept_id, procedure_date, procedure_end_date,
     procedure_source_concept_id)
    AS SELECT '', 0, NULL::DATE, NULL::DATE, 0 LIMIT 0;
CREATE VIEW IF NOT EXISTS measurement (person_id, measurement_concept_id, measurement_date)
    AS SELECT '', 0, NULL::DATE LIMIT 0;
CREATE VIEW IF NOT EXISTS observation (person_id, observation_concept_id, observation_date)
    AS SELECT '', 0, NULL::DATE LIMIT 0;
CREATE VIEW IF NOT EXISTS observation_period
    (person_id, observation_period_start_date, observation_period_end_date)
    AS SELECT '', NULL::DATE, NULL::DATE LIMIT 0;

-- The column `source_tables` tells analysts which tables this site exported.
-- drug_exposure replaces drug_era, so it is listed only if it has rows.
CREATE TABLE exported AS
SELECT list(view_name) AS source_tables FROM exported_views
WHERE view_name <> 'drug_exposure' OR (SELECT count(*) FROM drug_exposure) > 0;
CREATE MACRO is_exported(name) AS (SELECT list_contains(source_tables, name) FROM exported);

-- An event with no end date, or with one before its start, lasts one day.
CREATE MACRO create_event(owner, event_concept, first_day, last_day) AS {
    'person_id': owner,
    'concept_id': event_concept,
    'start_date': first_day,
    'end_date': greatest(first_day, last_day)
};

CREATE VIEW hierarchy AS
SELECT descendant_concept_id AS concept_id, ancestor_concept_id AS code FROM concept_ancestor;

CREATE VIEW periods AS
SELECT person_id, observation_period_start_date AS first_date,
       observation_period_end_date AS last_date
FROM observation_period;

-- No event would lie in such a period.
SELECT error('observation_period_end_date ' || last_date || ' precedes '
             || 'observation_period_start_date ' || first_date || ' in some row; export dates '
             || 'with four-digit years, and the date of the export for a period that has no end')
FROM periods
WHERE last_date < first_date
LIMIT 1;

-- The common data model requires an integer. A fraction matters only at the start of the 365 days.
CREATE MACRO add_days_supply(first_date, day_count) AS CASE
    WHEN day_count > index_date() - 365 - first_date AND day_count < index_date() - 364 - first_date
    THEN error('days_supply ' || day_count::DOUBLE || ' is not an integer, and its rounding '
               || 'decides whether the drug is in drugs_365d; round it, or fill in '
               || 'drug_exposure_end_date')
    ELSE first_date + floor(day_count)::INTEGER END;

-- One row per person and concept, before the join with the ancestors multiplies them. This is a
-- separate statement, because all aggregates of one statement share its memory.
CREATE TABLE recorded AS
WITH diagnoses AS (
    SELECT unnest(create_event(
        person_id, condition_concept_id, condition_start_date, condition_end_date))
    FROM condition_occurrence
),

visits AS (
    SELECT unnest(create_event(
        person_id, visit_concept_id, visit_start_date, visit_end_date))
    FROM visit_occurrence
),

-- As in Circe, days_supply or else 1 day gives a missing end date.
exposures AS (
    SELECT person_id, drug_concept_id, drug_exposure_start_date,
           CASE WHEN drug_exposure_end_date >= drug_exposure_start_date THEN drug_exposure_end_date
                ELSE add_days_supply(drug_exposure_start_date, coalesce(days_supply, 1))
                END AS end_date
    FROM drug_exposure
),

-- 9201 is "Inpatient Visit", 9203 is "Emergency Room Visit", and 262 is both.
visit_roots (domain, code) AS (
    VALUES ('inpatient_conditions', 9201), ('inpatient_conditions', 262),
           ('emergency_conditions', 9203), ('emergency_conditions', 262)
),

visit_concepts (domain, concept_id) AS (
    FROM visit_roots
    UNION
    SELECT domain, concept_id FROM visit_roots JOIN hierarchy USING (code)
),

events AS (
    SELECT 'conditions' AS domain, * FROM diagnoses
    UNION ALL
    SELECT 'conditions', unnest(create_event(
        person_id, condition_concept_id, condition_era_start_date, condition_era_end_date))
    FROM condition_era
    UNION ALL
    SELECT domain, diagnoses.*
    FROM visit_concepts JOIN visits USING (concept_id) JOIN diagnoses
        ON diagnoses.person_id = visits.person_id
        AND diagnoses.start_date BETWEEN visits.start_date AND visits.end_date
    UNION ALL
    -- An era has only the ingredient, so it would match a concept set that excludes the product.
    SELECT 'drugs', unnest(create_event(
        person_id, drug_concept_id, drug_era_start_date, drug_era_end_date))
    FROM drug_era
    WHERE NOT is_exported('drug_exposure')
    UNION ALL
    SELECT 'drugs', unnest(create_event(
        person_id, drug_concept_id, drug_exposure_start_date, end_date))
    FROM exposures
    UNION ALL
    SELECT 'procedures', unnest(create_event(
        person_id, procedure_concept_id, procedure_date, procedure_end_date))
    FROM procedure_occurrence
    UNION ALL
    SELECT 'visits', * FROM visits
    UNION ALL
    SELECT 'measurements', unnest(create_event(
        person_id, measurement_concept_id, measurement_date, NULL))
    FROM measurement
    UNION ALL
    SELECT 'observations', unnest(create_event(
        person_id, observation_concept_id, observation_date, NULL))
    FROM observation
    UNION ALL
    SELECT 'devices', unnest(create_event(
        person_id, device_concept_id, device_exposure_start_date, device_exposure_end_date))
    FROM device_exposure
    UNION ALL
    SELECT 'source_conditions', unnest(create_event(
        person_id, condition_source_concept_id, condition_start_date, condition_end_date))
    FROM condition_occurrence
    UNION ALL
    SELECT 'source_procedures', unnest(create_event(
        person_id, procedure_source_concept_id, procedure_date, procedure_end_date))
    FROM procedure_occurrence
),

-- prior_days is null for an event outside every observation period.
-- Concept 0 means "no matching concept".
dated_events AS (
    SELECT events.*, max(start_date - first_date) AS prior_days,
           max(last_date) AS last_observed_date
    FROM events LEFT JOIN periods
        ON events.person_id = periods.person_id AND start_date BETWEEN first_date AND last_date
    WHERE concept_id <> 0 AND start_date <= index_date()
    GROUP BY ALL
)

SELECT person_id, domain, concept_id, bool_or(is_observed) AS is_observed,
       bool_or(is_observed AND end_date > index_date() - 365) AS is_recent,
       min(start_date) AS first_date,
       min(start_date) FILTER (coalesce(prior_days, 0) < 365) AS first_early_date,
       bool_or(prior_days IS NULL OR (domain = 'visits' AND end_date > last_observed_date))
           AS has_gap
FROM (SELECT *, prior_days IS NOT NULL OR NOT is_exported('observation_period') AS is_observed
      FROM dated_events)
GROUP BY ALL;

-- Source concepts are not standard, and ids from 2 billion on are local.
CREATE TABLE standard_concepts AS
SELECT DISTINCT concept_id, domain = 'drugs' AS is_drug FROM recorded
WHERE domain NOT IN ('source_conditions', 'source_procedures') AND concept_id < 2_000_000_000;

-- Each standard concept is its own ancestor, unless the export omits all such rows.
SELECT error('concept_ancestor lacks the rows of ' || count(*) || ' recorded concepts, such as '
             || list(concept_id ORDER BY concept_id)[:100]::VARCHAR || '; export it from the '
             || 'complete vocabulary, and for a concept that has no ancestors there, such as a '
             || 'deprecated one, add a row that lists it as its own ancestor')
FROM (SELECT concept_id FROM standard_concepts
      EXCEPT SELECT concept_id FROM hierarchy WHERE code = concept_id)
HAVING count(*) > 0 AND EXISTS (FROM hierarchy WHERE code = concept_id);

-- An ancestor's ancestors are ancestors. A drug need not be in every class of its ingredient.
WITH pairs AS (
    FROM hierarchy SEMI JOIN (FROM standard_concepts WHERE NOT is_drug) USING (concept_id)
)
SELECT error('concept_ancestor lacks the ancestor ' || parents.code || ' of ' || pairs.concept_id
             || ', which its other rows imply; export it from the complete vocabulary')
FROM pairs JOIN hierarchy AS parents ON parents.concept_id = pairs.code
    ANTI JOIN pairs AS listed
        ON listed.concept_id = pairs.concept_id AND listed.code = parents.code
WHERE parents.code <> pairs.concept_id
LIMIT 1;

-- A source or local concept is not listed as its own ancestor, so every concept is added.
WITH ancestors AS (
    FROM hierarchy SEMI JOIN recorded USING (concept_id)
    UNION
    SELECT concept_id, concept_id FROM recorded
),

-- A concept that is first recorded after the person's last early one cannot affect what is early.
early_recorded AS MATERIALIZED (
    FROM recorded JOIN (
        SELECT person_id, domain, max(first_early_date) AS last_early_date
        FROM recorded
        WHERE first_early_date IS NOT NULL AND is_exported('observation_period')
          AND domain IN ('conditions', 'drugs', 'procedures', 'observations')
        GROUP BY ALL
    ) USING (person_id, domain)
    WHERE first_date <= last_early_date
),

codes AS (
    SELECT person_id, domain, code::INTEGER AS code, true AS is_listed,
           bool_or(is_recent) AS is_recent, bool_or(code = concept_id) AS is_recorded,
           bool_or(code = concept_id AND recorded.is_recent) AS is_recently_recorded
    FROM recorded JOIN ancestors USING (concept_id)
    WHERE is_observed
    GROUP BY ALL
    UNION ALL
    -- A concept is early if its first event is not 365 days or more into an observation period.
    SELECT person_id, 'early_' || domain, code::INTEGER, min(first_early_date) = min(first_date),
           false, bool_or(code = concept_id AND first_early_date = first_date), false
    FROM early_recorded JOIN ancestors USING (concept_id)
    GROUP BY person_id, domain, code
),

domain_lists AS (
    SELECT person_id, domain,
           list(code) FILTER (is_listed) AS ids,
           list(code) FILTER (is_recent) AS ids_365d,
           list(code) FILTER (is_recorded) AS ids_recorded,
           list(code) FILTER (is_recently_recorded) AS ids_365d_recorded
    FROM codes
    GROUP BY ALL
),

-- Each column is named DOMAIN_ALIAS, such as drugs_365d. The final query removes the suffix _all.
code_lists AS (
    PIVOT domain_lists
    ON domain IN (
        'conditions', 'inpatient_conditions', 'emergency_conditions', 'drugs', 'procedures',
        'visits', 'measurements', 'observations', 'devices', 'source_conditions',
        'source_procedures', 'early_conditions', 'early_drugs', 'early_procedures',
        'early_observations')
    USING any_value(ids) AS "all", any_value(ids_365d) AS "365d",
          any_value(ids_recorded) AS "recorded", any_value(ids_365d_recorded) AS "365d_recorded"
    GROUP BY person_id
),

persons_with_gaps AS (
    SELECT person_id FROM recorded WHERE has_gap
    UNION
    SELECT person_id FROM periods WHERE first_date <= index_date() GROUP BY ALL HAVING count(*) > 1
),

persons AS (
    SELECT person_id,
           year(index_date()) - year_of_birth AS age,
           gender_concept_id AS gender_id,
           race_concept_id AS race_id,
           ethnicity_concept_id AS ethnicity_id
    FROM person
)

SELECT person_id,
       CASE WHEN age <= 120 THEN age END AS age,
       -- The concepts 8551 and 8552 mean unknown, as 0 does.
       CASE WHEN gender_id = 8532 THEN 'female'
            WHEN gender_id = 8507 THEN 'male'
            WHEN gender_id NOT IN (0, 8551) THEN 'other' END AS sex,
       CASE WHEN race_id = 8515 THEN 'asian'
            WHEN race_id = 8516 THEN 'black'
            WHEN race_id = 8657 THEN 'native'
            WHEN race_id = 8557 THEN 'pacific'
            WHEN race_id = 8527 THEN 'white'
            WHEN race_id NOT IN (0, 8552) THEN 'other' END AS race,
       CASE ethnicity_id WHEN 38003563 THEN 'hispanic'
                         WHEN 38003564 THEN 'non_hispanic' END AS ethnicity,
       COLUMNS('^(.+)_all$') AS '\1', COLUMNS('_(365d|recorded)$'),
       source_tables,
       CASE WHEN person_id IN (FROM persons_with_gaps) THEN 'interrupted'
            ELSE 'continuous' END AS observation_continuity
FROM persons LEFT JOIN code_lists USING (person_id), exported
WHERE (persons.age IS NULL OR persons.age >= 0)
  AND CASE WHEN EXISTS (FROM hierarchy WHERE code <> concept_id) THEN true
           ELSE error('concept_ancestor lists no ancestor of another concept; '
                      || 'export it from the complete vocabulary') END
  AND CASE WHEN EXISTS (FROM periods) OR NOT is_exported('observation_period') THEN true
           ELSE error('observation_period has no rows, so no event would count') END;
