package setting

// table classifies every variable that the library would let a client set.
var table = []group{
	{honoured, "the session acts on it", `
		autocommit auto_increment_increment auto_increment_offset innodb_lock_wait_timeout lock_wait_timeout
		long_query_time max_execution_time net_write_timeout sql_notes sql_safe_updates sql_select_limit time_zone transaction_read_only
		tx_read_only varve_durable_reads varve_import_chunk varve_keep_locks_during_uploads varve_pipeline_hot_rows varve_refuse_warnings varve_shed_hot_rows varve_skip_optimizer_passes
		varve_read_from varve_store_timeout wait_timeout`},
	{honoured, "it chooses a session's roles", `activate_all_roles_on_login varve_roles`},
	{honoured, "the session of an import acts on it", `varve_import_from varve_import_into varve_import_step`},
	{honoured, "the planner or the executor acts on it", `
		character_set_connection character_set_results character_set_server collation_connection collation_server
		cte_max_recursion_depth foreign_key_checks group_concat_max_len local_infile max_sp_recursion_depth`},
	{honoured, "the session refuses the engines that ENGINE does, and the others keep rows alike", `default_storage_engine`},
	{honoured, "it is an interactive client's first wait_timeout", `interactive_timeout`},
	{honoured, "it limits the warnings that are listed, of the 1,024 that are kept", `max_error_count`},
	{honoured, "it is stored for the whole cluster", `read_only super_read_only`},
	{honoured, "the session refuses the modes that it would ignore", `sql_mode`},
	{honoured, "the session converts latin1; in any other that is not UTF-8 or binary, it refuses text that is not ASCII", `character_set_client`},
	{honoured, "it reports the current database's, but LOAD DATA reads files in the one that was set", `character_set_database collation_database`},

	{harmless, "every transaction is serializable, which each level allows", `transaction_isolation tx_isolation`},
	{harmless, "it permits a shortcut, and none is taken", `
		unique_checks max_sort_length windowing_use_high_precision information_schema_stats_expiry`},
	{harmless, "it changes only the wording of messages and definitions, or which notes are listed", `
		end_markers_in_json lc_messages print_identified_with_as_hex show_create_table_skip_secondary_engine
		show_create_table_verbosity show_old_temporals sql_quote_show_create sql_warnings`},
	{harmless, "there is one storage engine, and it is transactional", `
		default_tmp_storage_engine internal_tmp_disk_storage_engine internal_tmp_mem_storage_engine
		secondary_engine_cost_threshold use_secondary_engine avoid_temporal_upgrade old_alter_table
		concurrent_insert delay_key_write delayed_insert_limit delayed_insert_timeout delayed_queue_size keep_files_on_create
		low_priority_updates max_delayed_threads max_insert_delayed_threads max_write_lock_count
		myisam_data_pointer_size myisam_max_sort_file_size myisam_repair_threads myisam_sort_buffer_size myisam_stats_method
		myisam_use_mmap`},
	{harmless, "every commit is durable when it returns", `flush flush_time`},
	{harmless, "it tunes a buffer, a cache or a thread pool, and Varve sizes its own from --memory", `
		big_tables bulk_insert_buffer_size histogram_generation_max_mem_size host_cache_size innodb_buffer_pool_size
		join_buffer_size key_buffer_size key_cache_age_threshold key_cache_block_size key_cache_division_limit
		max_heap_table_size max_length_for_sort_data net_buffer_length net_retry_count preload_buffer_size query_cache_size
		query_cache_type read_buffer_size read_rnd_buffer_size regexp_buffer_size schema_definition_cache sort_buffer_size
		sql_buffer_result stored_program_cache stored_program_definition_cache table_definition_cache table_open_cache
		tablespace_definition_cache temptable_max_mmap temptable_max_ram temptable_use_mmap thread_cache_size
		thread_pool_high_priority_connection thread_pool_max_unused_threads thread_pool_prio_kickup_timer
		thread_pool_stall_limit tmp_table_size transaction_prealloc_size`},
	{harmless, "it could change a plan, but not an answer", `
		disable_merge_join eq_range_index_dive_limit inmemory_joins innodb_stats_auto_recalc join_complexity_limit
		max_seeks_for_key optimizer_prune_level optimizer_search_depth range_optimizer_max_mem_size`},
	{harmless, "dumps set it, and a feed has every change in full whatever it says", `
		binlog_checksum binlog_format binlog_row_image binlog_row_metadata gtid_domain_id gtid_purged gtid_seq_no
		immediate_server_version original_server_version pseudo_slave_mode server_id skip_parallel_replication
		sql_log_bin`},
	{harmless, "it qualifies a feature that is refused with an error of its own", `
		character_set_filesystem event_scheduler ft_boolean_syntax generated_random_password_length
		min_examined_row_limit select_into_buffer_size select_into_disk_sync select_into_disk_sync_delay sql_big_selects
		sql_log_off system_versioning_insert_history`},
	{harmless, "it is the library's own, for a planner that Varve does not use", `lock_warnings show_external_procedures strict_mysql_compatibility`},
	{harmless, "the handshake tells clients that session state is not tracked", `
		session_track_gtids session_track_schema session_track_state_change session_track_system_variables
		session_track_transaction_info`},
	{harmless, "a slow sender has a fixed limit, and drivers and dumps set it", `net_read_timeout`},

	{refused, "it would be ignored, and answers would differ from MySQL's", `
		block_encryption_mode check_constraint_checks completion_type default_collation_for_utf8mb4 default_week_format
		div_precision_increment explicit_defaults_for_timestamp insert_id last_insert_id lc_time_names new pseudo_thread_id rand_seed1
		resultset_metadata sql_auto_is_null sql_if_exists sql_require_primary_key timestamp updatable_views_with_limit`},
	{refused, "it would be ignored", `debug_sync init_connect offline_mode`},
	{refused, "it is fixed", `max_allowed_packet`},
	{refused, "no such limit is enforced; max_execution_time is", `
		max_join_size max_points_in_geometry parser_max_mem_size regexp_stack_limit regexp_time_limit`},
	{refused, "connections are limited by --max-connections and --max-database-connections", `
		connect_timeout max_connect_errors max_connections max_prepared_stmt_count max_user_connections
		thread_pool_max_active_query_threads`},
	{refused, "transport is set by --tls-cert, --tls-key and --require-tls", `
		admin_ssl_ca admin_ssl_capath admin_ssl_cert admin_ssl_cipher admin_ssl_crl admin_ssl_crlpath admin_ssl_key
		admin_tls_ciphersuites admin_tls_version protocol_compression_algorithms require_secure_transport ssl_ca ssl_capath
		ssl_cert ssl_cipher ssl_crl ssl_fips_mode ssl_key tls_ciphersuites tls_version`},
	{refused, "no such policy is applied to accounts", `
		automatic_sp_privileges check_proxy_users default_password_lifetime mandatory_roles
		mysql_native_password_proxy_users partial_revokes password_history password_require_current password_reuse_interval
		sha256_password_proxy_users validate_password.length validate_password.mixed_case_count
		validate_password.number_count validate_password.special_char_count`},
	{refused, "Varve encrypts nothing at rest; use the store's encryption", `default_table_encryption table_encryption_privilege_check`},
	{refused, "Varve logs only statements that outlast long_query_time, in its own log, which is set by --log-level and --log-format", `
		dragnet.log_error_filter_rules general_log general_log_file log_error_services log_error_suppression_list
		log_error_verbosity log_output log_queries_not_using_indexes log_raw log_slow_admin_statements log_slow_extra
		log_syslog log_syslog_facility log_syslog_include_pid log_syslog_tag log_throttle_queries_not_using_indexes
		log_timestamps optimizer_trace optimizer_trace_features optimizer_trace_limit optimizer_trace_max_mem_size
		optimizer_trace_offset slow_launch_time slow_query_log slow_query_log_file syseventlog.facility
		syseventlog.include_pid syseventlog.tag`},
	{refused, "a binary log is turned on by varve feed, and kept for the retention", `
		binlog_expire_logs_seconds enforce_gtid_consistency gtid_executed_compression_period gtid_mode gtid_next log_bin
		log_replica_updates log_slave_updates max_binlog_size rbr_exec_mode require_row_format server_uuid`},
}

// synonyms are other values, in lower case, that mean the same as a refused variable's own.
var synonyms = map[string][]string{
	"lc_time_names": {"0"},
}
