by_mail: SELECT id FROM people WHERE lower(mail) = lower('User77@example.com')
by_mail_start: SELECT id FROM people WHERE mail LIKE 'User123_@%' ORDER BY id
by_owner: SELECT id, opened FROM tickets WHERE owner_id = 7 ORDER BY opened DESC, id LIMIT 3
by_owner: SELECT id, opened FROM tickets WHERE owner_id = 0 ORDER BY opened, id DESC LIMIT 30
by_owner: SELECT count(*), sum(cost) FROM tickets WHERE owner_id = ANY ('{7,8,NULL,9}'::int8[])
by_owner: SELECT id FROM tickets WHERE owner_id = 7.0 AND opened >= date '2025-01-02' ORDER BY id
by_owner: SELECT max(opened) FROM tickets WHERE owner_id = 0
by_owner: SELECT t.id FROM people p JOIN tickets t ON owner_id = p.id WHERE lower(mail) = 'user9@example.com' ORDER BY 1
by_owner: SELECT id FROM people p WHERE id < 20 AND EXISTS (SELECT FROM tickets WHERE owner_id = p.id) ORDER BY id
-- The rare key goes by the index, and the common one by the primary key.
by_owner: SELECT id FROM tickets WHERE owner_id = 7 ORDER BY id DESC LIMIT 5
by_owner: SELECT id FROM tickets WHERE owner_id = 0 ORDER BY id DESC LIMIT 5
-- The first rows in order are misleading, so the read turns to the other index halfway.
by_state: SELECT id FROM tickets WHERE state = 'late' ORDER BY id LIMIT 10
by_state: SELECT count(*) FROM tickets WHERE state IN ('late', 'lost')
by_time: SELECT id FROM tickets WHERE (opened, id) < ('2025-01-05', 5765) ORDER BY opened DESC, id DESC LIMIT 20
by_time: SELECT id FROM tickets ORDER BY opened DESC NULLS LAST, id DESC LIMIT 5
by_time: SELECT t.id, mail FROM people p JOIN tickets t ON owner_id = p.id ORDER BY opened, t.id LIMIT 5
by_time: SELECT id FROM tickets WHERE opened IS NULL OR owner_id = 999 OR id = 3 ORDER BY cost, id
by_tags: SELECT id FROM tickets WHERE tags @> '{all,t17}' ORDER BY id
by_tags: SELECT count(*) FROM tickets WHERE tags && '{t1,t2}'
by_facts: SELECT id FROM tickets WHERE facts @> '{"lot": {"n": 17.0}}' ORDER BY id
by_facts: SELECT count(*) FROM tickets WHERE facts ? 'k5'
-- Conditions that a parameter can switch off.
by_owner: SELECT id FROM tickets WHERE (7 IS NULL OR owner_id = 7) AND (NULL IS NULL OR opened > now()) ORDER BY id
by_owner: SELECT id FROM tickets WHERE owner_id = coalesce(NULL, owner_id) AND (1 = 0 OR id > 9000) ORDER BY id LIMIT 3
by_owner: SELECT p.id FROM tickets t JOIN people p ON p.id = ANY (ARRAY[t.id] || 5) WHERE owner_id = 7 ORDER BY 1
-- Each index serves only a part of the OR, and the one that has the order is far too wide.
by_owner: SELECT id FROM tickets WHERE owner_id = 7 AND opened > '2025-01-01' OR owner_id = 9 AND opened > '2025-01-02' ORDER BY opened, id LIMIT 30
by_kind: SELECT id FROM tickets WHERE cost = 2.25 ORDER BY 1
