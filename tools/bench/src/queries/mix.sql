-- Each query follows a line with its name, and with how its framework's driver sends it: as `text`
-- by the simple protocol, `unnamed` with its literals by the extended one, or `prepared`. {id} is
-- a random number from 1 to that of the people, and {ids} is a list of ten. {request} never repeats.

--: django-session text
SELECT "sessions"."token", "sessions"."data", "sessions"."expires_at" FROM "sessions"
WHERE ("sessions"."expires_at" > '2026-03-01 10:00:00.{id}+00:00'::timestamptz AND "sessions"."token" = 'token-{id}') LIMIT 21

--: django-iexact text
SELECT "people"."id", "people"."handle", "people"."preferences" FROM "people"
WHERE UPPER("people"."email"::text) = UPPER('person{id}@example.com') ORDER BY "people"."id" ASC LIMIT 1

--: django-select-related text
SELECT "tickets"."id", "tickets"."title", "tickets"."body", "projects"."id", "projects"."path", "people"."handle", T4."handle"
FROM "tickets" INNER JOIN "projects" ON ("tickets"."project_id" = "projects"."id") INNER JOIN "people" ON ("tickets"."author_id" = "people"."id")
LEFT OUTER JOIN "people" T4 ON ("tickets"."assignee_id" = T4."id")
WHERE "tickets"."project_id" = {id} ORDER BY "tickets"."created_at" DESC LIMIT 10

--: django-prefetch text
SELECT ("taggings"."target_id") AS "_prefetch_related_val_target_id", "tags"."id", "tags"."name"
FROM "tags" INNER JOIN "taggings" ON ("tags"."id" = "taggings"."tag_id") WHERE "taggings"."target_id" IN ({ids}) ORDER BY 1, 2

--: django-sliced-prefetch text
SELECT "col1", "col2", "col3" FROM (SELECT * FROM (
    SELECT "comments"."id" AS "col1", "comments"."ticket_id" AS "col2", "comments"."body" AS "col3",
        ROW_NUMBER() OVER (PARTITION BY "comments"."ticket_id" ORDER BY "comments"."id" DESC) AS "qual0"
    FROM "comments" WHERE "comments"."ticket_id" IN ({ids}) ORDER BY "comments"."id" DESC
) "qualify" WHERE ("qual0" > 0 AND "qual0" <= 2)) "qualify_mask" ORDER BY "col1" DESC

--: django-annotate text
SELECT "tickets"."id", "tickets"."title", COUNT(DISTINCT "comments"."author_id") AS "voices",
    EXISTS(SELECT 1 AS "a" FROM "taggings" U0 WHERE (U0."target_id" = ("tickets"."id") AND U0."tag_id" = 8) LIMIT 1) AS "is_tagged"
FROM "tickets" LEFT OUTER JOIN "comments" ON ("tickets"."id" = "comments"."ticket_id")
WHERE "tickets"."project_id" = {id} GROUP BY "tickets"."id" ORDER BY 3 DESC, "tickets"."id" ASC

--: django-subquery text
SELECT "projects"."id", (SELECT U0."title" FROM "tickets" U0 WHERE U0."project_id" = ("projects"."id") ORDER BY U0."created_at" DESC LIMIT 1) AS "latest"
FROM "projects" WHERE "projects"."id" IN (SELECT U0."project_id" FROM "memberships" U0 WHERE U0."person_id" = {id}) ORDER BY "projects"."id" ASC

--: django-count-distinct text
SELECT COUNT(*) FROM (SELECT DISTINCT "people"."id" AS "col1", "people"."handle" AS "col2" FROM "people"
INNER JOIN "tickets" ON ("people"."id" = "tickets"."author_id") WHERE ("tickets"."project_id" = {id} AND "people"."is_active")) subquery

--: django-aggregate text
SELECT AVG("builds"."seconds") AS "mean", COUNT("builds"."id") FILTER (WHERE "builds"."verdict" = 'failed') AS "failures"
FROM "builds" WHERE "builds"."project_id" = {id}

--: django-small-table text
SELECT "tags"."id", "tags"."name", "tags"."colour" FROM "tags" ORDER BY "tags"."name" ASC

--: rails-find prepared
SELECT "tickets".* FROM "tickets" WHERE "tickets"."id" = {id} LIMIT 1

--: rails-exists prepared
SELECT 1 AS one FROM "tickets" WHERE "tickets"."project_id" = {id} AND "tickets"."number" = 7 LIMIT 1

--: rails-preload prepared
SELECT "people".* FROM "people" WHERE "people"."id" IN ({ids}) ORDER BY "people"."id" ASC

--: rails-through prepared
SELECT "projects".* FROM "projects" INNER JOIN "memberships" ON "projects"."id" = "memberships"."project_id"
WHERE "memberships"."person_id" = {id} AND "projects"."archived" = FALSE ORDER BY "projects"."path" ASC

--: rails-group-count prepared
SELECT COUNT(*) AS "count_all", "tickets"."state" AS "tickets_state" FROM "tickets" WHERE "tickets"."project_id" = {id} GROUP BY "tickets"."state" ORDER BY 2

--: rails-or prepared
SELECT "tickets"."id" FROM "tickets" WHERE ("tickets"."author_id" = {id} OR "tickets"."assignee_id" = {id}) ORDER BY "tickets"."id" DESC LIMIT 20

--: rails-missing prepared
SELECT "tickets"."id" FROM "tickets" LEFT OUTER JOIN "comments" ON "comments"."ticket_id" = "tickets"."id"
WHERE "tickets"."project_id" = {id} AND "comments"."id" IS NULL ORDER BY "tickets"."id" ASC

--: rails-batch prepared
SELECT "people"."id", "people"."email" FROM "people" WHERE "people"."is_active" = TRUE AND "people"."id" > {id} ORDER BY "people"."id" ASC LIMIT 100

--: gitlab-route unnamed
/*application:web,correlation_id:{request}*/ SELECT "projects".* FROM "projects" WHERE (LOWER("projects"."path") = LOWER('project-{id}')) LIMIT 1

--: gitlab-ancestors unnamed
/*application:web,correlation_id:{request}*/ WITH RECURSIVE "base_and_ancestors" AS ((SELECT "teams".* FROM "teams" WHERE "teams"."id" = {id})
UNION (SELECT "teams".* FROM "teams", "base_and_ancestors" WHERE "teams"."id" = "base_and_ancestors"."parent_id"))
SELECT "teams".* FROM "base_and_ancestors" AS "teams" ORDER BY "teams"."id"

--: gitlab-authorized unnamed
/*application:web,correlation_id:{request}*/ SELECT "projects".* FROM "projects" WHERE EXISTS (
    SELECT 1 FROM "memberships" WHERE "memberships"."person_id" = {id} AND (memberships.project_id = projects.id) AND (memberships.level >= 20)
) ORDER BY "projects"."id" DESC LIMIT 20

--: gitlab-visible unnamed
/*application:web,correlation_id:{request}*/ SELECT "tickets".* FROM "tickets" INNER JOIN "projects" ON "projects"."id" = "tickets"."project_id"
WHERE (EXISTS (SELECT 1 FROM "memberships" WHERE "memberships"."person_id" = {id} AND (memberships.project_id = projects.id)) OR projects.visibility IN (10,20))
AND "tickets"."assignee_id" = {id} AND ("tickets"."state" IN (1)) ORDER BY "tickets"."created_at" DESC, "tickets"."id" DESC LIMIT 20 OFFSET 0

--: gitlab-union unnamed
/*application:web,correlation_id:{request}*/ SELECT "projects".* FROM (
    (SELECT "projects".* FROM "projects" WHERE "projects"."team_id" = {id}) UNION
    (SELECT "projects".* FROM "projects" INNER JOIN "memberships" ON "projects"."id" = "memberships"."project_id" WHERE "memberships"."person_id" = {id})
) projects WHERE "projects"."archived" = FALSE ORDER BY "projects"."id" DESC LIMIT 20

--: gitlab-materialized unnamed
/*application:web,correlation_id:{request}*/ WITH "mine" AS MATERIALIZED (SELECT "project_id" FROM "memberships" WHERE "person_id" = {id})
SELECT "builds".* FROM "mine", LATERAL (SELECT * FROM "builds" WHERE "builds"."project_id" = "mine"."project_id" ORDER BY "id" DESC LIMIT 1) builds ORDER BY 1

--: gitlab-capped-count unnamed
/*application:web,correlation_id:{request}*/ SELECT COUNT(*) FROM (
    SELECT 1 AS one FROM "tickets" WHERE "tickets"."project_id" = {id} AND "tickets"."state" = 1 LIMIT 1001
) subquery_for_count

--: gitlab-keyset unnamed
/*application:web,correlation_id:{request}*/ SELECT "tickets"."id", "tickets"."title" FROM "tickets"
WHERE (("tickets"."created_at", "tickets"."id") < ('2025-01-01 00:30:00.{id}+00', {id})) ORDER BY "tickets"."created_at" DESC, "tickets"."id" DESC LIMIT 21

--: gitlab-partitions unnamed
/*application:web,correlation_id:{request}*/ SELECT "events".* FROM "events"
WHERE "events"."person_id" = {id} AND "events"."created_at" >= '2025-06-01 00:00:00.{id}+00' ORDER BY "events"."created_at" DESC LIMIT 3

--: gitlab-distinct-on unnamed
/*application:web,correlation_id:{request}*/ SELECT DISTINCT ON (ticket_id) "comments".* FROM "comments"
WHERE "comments"."ticket_id" IN ({ids}) ORDER BY ticket_id, created_at DESC

--: view prepared
SELECT * FROM open_tickets WHERE project_id = {id} ORDER BY created_at DESC LIMIT 5

--: nested-json prepared
SELECT t.id, t.title, c.comments FROM tickets t LEFT JOIN LATERAL (
    SELECT coalesce(json_agg(latest), '[]') AS comments FROM (SELECT id, body FROM comments WHERE ticket_id = t.id ORDER BY created_at DESC LIMIT 3) latest
) c ON true WHERE t.id = {id}
