# OT5: two comments of the API contradicted the manual

Model-written. `record.proto` gave the outcomes' retention as 24 hours, and `admin.proto` said that no volume opens before every commit log.
Both dated from before the setting and the exclusion of commit logs. They now name the setting and the exclusion. No behaviour changed, and there is no test.
