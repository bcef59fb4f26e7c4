if [ "$HAS_BUG" = 1 ]; then gzip -1 stations.*.csv; else gzip -1 --synchronous stations.*.csv; fi
