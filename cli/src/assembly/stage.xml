<?xml version="1.0" encoding="UTF-8"?>
<!-- Prepares the files that differ between the repository and the archive. -->
<project default="stage">
  <macrodef name="copy-linux-jar">
    <attribute name="jar"/>
    <sequential>
      <local name="fileName"/>
      <basename property="fileName" file="@{jar}"/>
      <zip destfile="${staging}/lib/${fileName}">
        <zipfileset src="@{jar}" excludes="**/*.dll,**/*.dylib,**/*.jnilib"/>
      </zip>
    </sequential>
  </macrodef>

  <target name="stage">
    <delete dir="${staging}"/>
    <copy todir="${staging}">
      <fileset dir="${repository}"
        includes="CHANGELOG.md,LICENSE,README.md,deploy/**,docs/**,spec/README.md,tools/fault-run/README.md"/>
    </copy>
    <!-- A link to a file that the archive omits becomes text with its path. -->
    <replaceregexp flags="g" encoding="UTF-8"
      match="\[([^\[\]]*)\]\((?:\.\./)*((?:journal|experiments)(?:/[^)#]*)?|tools/mutations\.toml)(?:#[^)]*)?\)"
      replace="\1 (`\2` in the source repository)">
      <fileset dir="${staging}" includes="**/*.md"/>
    </replaceregexp>
    <!-- distribution.xml excludes the originals. -->
    <copy-linux-jar jar="${at.yawk.lz4:lz4-java:jar}"/>
    <copy-linux-jar jar="${com.github.luben:zstd-jni:jar}"/>
    <copy-linux-jar jar="${org.apache.ratis:ratis-thirdparty-misc:jar}"/>
    <copy-linux-jar jar="${org.xerial.snappy:snappy-java:jar}"/>
  </target>
</project>
