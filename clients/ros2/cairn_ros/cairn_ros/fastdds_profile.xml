<?xml version="1.0" encoding="UTF-8"?>
<!-- Publishers keep their messages for a paused bridge until its lease ends. The default is 20 s. -->
<profiles xmlns="http://www.eprosima.com">
  <participant profile_name="cairn_bridge" is_default_profile="true">
    <rtps>
      <builtin>
        <discovery_config>
          <leaseDuration><sec>120</sec></leaseDuration>
        </discovery_config>
      </builtin>
    </rtps>
  </participant>
</profiles>
