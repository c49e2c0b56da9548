add_clustermap_library(config USES net LINKS tomlplusplus::tomlplusplus)
