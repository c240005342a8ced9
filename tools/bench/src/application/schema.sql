-- The tables that all tenants share. load.rs adds the partitions and the tenants' tables.
CREATE SCHEMA shop;

CREATE TABLE shop.sizes (accounts bigint PRIMARY KEY, tenants bigint NOT NULL, invoices bigint NOT NULL);

CREATE TABLE shop.heartbeat (id bigint PRIMARY KEY, beat bigint NOT NULL);

CREATE TABLE shop.accounts (
    id uuid PRIMARY KEY,
    email text NOT NULL,
    name text NOT NULL,
    country text NOT NULL,
    created_at timestamptz NOT NULL,
    settings jsonb NOT NULL,
    orders bigint NOT NULL,
    balance bigint NOT NULL,
    updated_at timestamptz NOT NULL
);

CREATE TABLE shop.orders (
    id uuid PRIMARY KEY,
    account_id uuid NOT NULL,
    amount bigint NOT NULL,
    created_at timestamptz NOT NULL,
    status text NOT NULL,
    revision bigint NOT NULL,
    details jsonb NOT NULL,
    updated_at timestamptz NOT NULL
);

CREATE TABLE shop.payments (
    id uuid PRIMARY KEY,
    order_id uuid NOT NULL,
    account_id uuid NOT NULL,
    amount bigint NOT NULL,
    method text NOT NULL,
    created_at timestamptz NOT NULL
);

CREATE TABLE shop.events (
    id uuid,
    account_id uuid NOT NULL,
    created_at timestamptz,
    payload jsonb NOT NULL,
    PRIMARY KEY (id, created_at)
) PARTITION BY RANGE (created_at);

CREATE TABLE shop.invoices (
    id uuid PRIMARY KEY,
    number bigint NOT NULL,
    account_id uuid NOT NULL,
    due_at timestamptz NOT NULL,
    billed bigint NOT NULL,
    detail text NOT NULL
);
