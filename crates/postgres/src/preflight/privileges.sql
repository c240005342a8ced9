-- Each function and catalog that a decoder needs, and that an administrator has closed to this user. Of the mirror's,
-- only those count without which it has no views. A function is named by the start of its signature.
WITH called (signature) AS (
    SELECT unnest(ARRAY[
        'pg_advisory_unlock_all(', 'pg_advisory_unlock_shared(integer', 'pg_backend_pid(', 'pg_blocking_pids(',
        'pg_char_to_encoding(', 'pg_collation_actual_version(', 'pg_column_compression(', 'pg_column_size(',
        'pg_conf_load_time(', 'pg_control_checkpoint(', 'pg_control_recovery(', 'pg_control_system(',
        'pg_current_snapshot(', 'pg_current_wal_flush_lsn(', 'pg_current_wal_insert_lsn(', 'pg_current_wal_lsn(',
        'pg_current_xact_id(', 'pg_database_collation_actual_version(', 'pg_describe_object(', 'pg_drop_replication_slot(',
        'pg_encoding_max_length(', 'pg_export_snapshot(', 'pg_filenode_relation(', 'pg_get_expr(',
        'pg_get_replication_slots(', 'pg_has_role(', 'pg_identify_object_as_address(', 'pg_is_in_recovery(',
        'pg_is_other_temp_schema(', 'pg_last_wal_receive_lsn(', 'pg_last_wal_replay_lsn(', 'pg_lock_status(',
        'pg_logical_emit_message(boolean,text,text', 'pg_postmaster_start_time(', 'pg_relation_filenode(',
        'pg_relation_size(', 'pg_replication_slot_advance(', 'pg_size_bytes(', 'pg_snapshot_xip(', 'pg_snapshot_xmax(',
        'pg_snapshot_xmin(', 'pg_stat_get_activity(', 'pg_stat_get_wal_senders(', 'pg_stat_get_xact_numscans(',
        'pg_stat_get_xact_tuples_returned(', 'pg_timezone_names(', 'pg_try_advisory_lock(bigint',
        'pg_try_advisory_lock_shared(integer', 'pg_walfile_name(', 'pg_xact_status(', 'pg_get_userbyid(',
        'pg_stat_clear_snapshot(', 'pg_stat_get_progress_info(', 'inet_server_addr(', 'inet_server_port(',
        'to_regproc(', 'to_regoper(', 'obj_description(',
        'pg_column_is_updatable(', 'pg_get_constraintdef(', 'pg_get_indexdef(', 'pg_get_partition_constraintdef(',
        'pg_get_partkeydef(', 'pg_get_ruledef(', 'pg_get_triggerdef(', 'pg_get_viewdef(', 'pg_partition_ancestors(',
        'pg_relation_is_updatable(', 'pg_get_statisticsobjdef(', 'pg_get_statisticsobjdef_columns(',
        'pg_get_function_sqlbody(', 'pg_get_function_arg_default(', 'acldefault(', 'ts_token_type(oid', 'pg_sequence_last_value(',
        'has_sequence_privilege(', 'pg_get_keywords(', 'aclexplode(', 'has_any_column_privilege(', 'has_column_privilege(', 'has_function_privilege(',
        'has_database_privilege(', 'has_language_privilege(', 'has_schema_privilege(', 'has_table_privilege(',
        'current_setting(', 'set_config('
    ] || CASE WHEN $READS_WAL THEN ARRAY['pg_copy_physical_replication_slot(', 'pg_create_physical_replication_slot(']
              ELSE ARRAY['pg_stat_get_replication_slot(', 'pg_available_extensions(', 'pg_stat_get_tuples_inserted('] END
      || CASE WHEN NOT $READS_WAL AND EXISTS (SELECT FROM pg_database AS it WHERE datname = current_database()
                                              AND to_json(it) ->> 'dathasloginevt' = 'true')
              THEN ARRAY['pg_logical_slot_peek_binary_changes('] END
      || CASE WHEN pg_is_in_recovery() THEN ARRAY['pg_last_xact_replay_timestamp(', 'pg_stat_get_wal_receiver('] END)
), read (name) AS (
    SELECT unnest(ARRAY[
        'pg_am', 'pg_attrdef', 'pg_attribute', 'pg_auth_members', 'pg_cast', 'pg_class', 'pg_collation', 'pg_constraint',
        'pg_database', 'pg_db_role_setting', 'pg_default_acl', 'pg_depend', 'pg_description', 'pg_enum', 'pg_event_trigger',
        'pg_extension', 'pg_index', 'pg_inherits', 'pg_language', 'pg_locks', 'pg_namespace', 'pg_operator', 'pg_proc', 'pg_publication',
        'pg_publication_namespace', 'pg_publication_rel', 'pg_range', 'pg_replication_origin', 'pg_replication_slots',
        'pg_rewrite', 'pg_roles', 'pg_settings', 'pg_stat_activity', 'pg_stat_replication', 'pg_statistic_ext',
        'pg_opclass', 'pg_partitioned_table', 'pg_policy', 'pg_trigger', 'pg_ts_config', 'pg_aggregate', 'pg_sequence',
        'pg_timezone_names', 'pg_ts_config_map', 'pg_ts_dict', 'pg_ts_parser', 'pg_type', 'pg_stat_progress_cluster',
        'pg_stat_progress_create_index', 'pg_init_privs', 'pg_shdepend', 'pg_ts_template',
        CASE WHEN NOT $READS_WAL THEN 'pg_stat_replication_slots' END,
        CASE WHEN NOT $READS_WAL THEN 'pg_available_extensions' END,
        CASE WHEN pg_is_in_recovery() THEN 'pg_stat_wal_receiver' END
    ])
)
SELECT to_json(ARRAY(
    SELECT format('the user may not call %s: run GRANT EXECUTE ON FUNCTION %s TO %I', proname, oid::regprocedure, current_user)
    FROM pg_proc JOIN called ON proname = split_part(signature, '(', 1) AND starts_with(oid::regprocedure::text, signature)
    WHERE pronamespace = 'pg_catalog'::regnamespace AND NOT has_function_privilege(oid, 'EXECUTE')
    UNION ALL
    SELECT format('the user may not read %s: run GRANT SELECT ON pg_catalog.%1$s TO %I', name, current_user)
    FROM read WHERE NOT has_table_privilege(to_regclass(name), 'SELECT')
    ORDER BY 1
))
